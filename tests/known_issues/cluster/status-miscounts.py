"""Two of four servers are paused, and the status from one of the others counts no server as up.

The control pauses one.
"""

from concurrent.futures import ThreadPoolExecutor

import kit

DEPENDS_ON_TIMING = True


def check():
    cluster = kit.Cluster(4)
    cluster.cli("generate ring --name t --ranks 64 --steps 3").must()
    assert cluster.healthy()
    cluster.pause(*([3] if kit.CONTROL else [2, 3]))

    def count_up(i):
        servers = cluster.ask(i, "GET", "/v1/cluster?stale=true").must()["servers"]
        return sum(it["alive"] and not it["silent"] for it in servers)

    with ThreadPoolExecutor(2) as pool:
        counts = [count for _ in range(3) for count in pool.map(count_up, (0, 1))]
    return min(counts) >= 2, "at least the two servers that answer to be up", counts


kit.main(check)
