"""The catalogue outgrows one full disk of three, and the cluster then waits for a dead leader.

The control leaves the disk its room.
"""

from concurrent.futures import ThreadPoolExecutor

import kit


def check() -> tuple[bool, str, object]:
    cluster = kit.Cluster()
    for i in range(3):
        kit.mount("-t tmpfs -o size=100m none", cluster.disk(i))
    cluster.form(3)
    cluster.cli("generate ring --name ring --ranks 4 --steps 8").must()
    assert cluster.healthy()
    leader = cluster.leader()
    if not kit.CONTROL:
        kit.fill(cluster.disk((leader + 1) % 3), leave=64 << 10)

    def run(seed: int) -> int:
        request = {"trace": "ring", "scenario": {"jitter": "share=2%", "seed": seed}}
        return cluster.call("POST", "/v1/runs?wait_ms=5000", request).status

    with ThreadPoolExecutor(4) as pool:
        assert set(pool.map(run, range(3000))) <= {200, 429}
    kit.until(lambda: cluster.member((leader + 1) % 3).get("voter") is False, 10)
    cluster.kill(leader)
    reply = cluster.call("GET", "/v1/runs/ring/steps", patience=20)
    assert reply.status in (200, 503), reply
    return reply.status == 200, "an answer from the two servers that are up", reply


kit.main(check, namespaces=True)
