"""Every copy of a run's results is gone, and `cluster status` says that all is healthy.

The control leaves one copy.
"""

from pathlib import Path

import kit


def check() -> tuple[bool, str, object]:
    cluster = kit.Cluster(3)
    cluster.cli("generate ring --name t --ranks 4 --steps 3").must()
    run = cluster.cli("run t --jitter share=2%").must()["run"]
    assert cluster.healthy()
    cluster.stop(0, 1, 2)
    for i in range(3 - kit.CONTROL):
        for pack in Path(cluster.data(i), "store/packs").glob(f"{run}-*"):
            pack.unlink()
    cluster.start_all()
    is_healthy = kit.until(lambda: cluster.status().get("healthy"), 120)
    steps = cluster.call("GET", f"/v1/runs/{run}/steps")
    return steps.status == 200 or not is_healthy, "an answer, or a status that says why not", steps


kit.main(check)
