"""All servers' logs and packs are rolled back, and the next run gets the name of a lost one.

The control only restarts them.
"""

from pathlib import Path

import kit


def check() -> tuple[bool, str, object]:
    cluster = kit.Cluster(3)
    cluster.cli("generate ring --name t --ranks 4 --steps 3").must()
    cluster.stop(0, 1, 2)
    logs = [Path(cluster.data(i), "control/raft") for i in range(3)]
    earlier = {log: log.read_bytes() for log in logs}
    cluster.start_all()
    first = cluster.cli("run t --jitter share=2%").must()["run"]
    cluster.stop(0, 1, 2)
    if not kit.CONTROL:
        for log, then in earlier.items():
            log.write_bytes(then)
        for pack in Path().glob(f"*/data/store/packs/{first}-*"):
            pack.unlink()
    cluster.start_all()
    second = cluster.cli("run t --jitter share=30%").must()["run"]
    return first != second, "two names for two runs", f"{first} and {second}"


kit.main(check)
