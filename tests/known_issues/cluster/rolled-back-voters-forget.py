"""All servers' logs are rolled back, and a confirmed pin is gone without a word.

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
    cluster.cli("pin t").must()
    cluster.stop(0, 1, 2)
    for log, then in {} if kit.CONTROL else earlier.items():
        log.write_bytes(then)
    cluster.start_all()
    pinned = cluster.cli("traces t").must()["pinned"]
    return pinned, "that the trace is pinned", pinned


kit.main(check)
