"""A run in partitions saves nothing before its end, so repeated faults keep it from ever ending.

The servers are killed five times, each after half of the run's usual time. The control kills none.
"""

import time

import kit

DEPENDS_ON_TIMING = True


def check():
    cluster = kit.Cluster(2, "--threads 2 --memory 1GiB")
    cluster.cli("generate ring --ranks 64 --steps 1500 --name t").must()
    line = "run t --jitter share=2% --seeds 8 --fresh --protocol ordered --partitions 4"
    began = time.monotonic()
    cluster.cli(line).must()
    half = (time.monotonic() - began) / 2
    run = cluster.cli(f"{line} --detach").must()["run"]
    for _ in range(5):
        time.sleep(half)
        got = cluster.call("GET", f"/v1/runs/{run}").must()
        if got["state"] == "published":
            break
        if not kit.CONTROL:
            cluster.kill(0, 1)
            cluster.start_all()
    held = got["state"] == "published" or got["progress"]["done"] > 0
    return held, f"progress in five attempts of {half:.1f} s", got["progress"] or "the result"


kit.main(check)
