"""The first server is wiped and restarts with no `--join` while the others are out of reach.

An empty server joins it, and the two deny a confirmed trace. The control has no such joiner.
"""

import time

import kit

DEPENDS_ON_TIMING = True


def check():
    cluster = kit.Cluster(3)
    cluster.open_trace("t")
    cluster.pause(1, 2)
    cluster.wipe(0)
    cluster.start(0, join=[])
    time.sleep(4)
    if not kit.CONTROL:
        cluster.start(3, join=[0])
    got = cluster.call("GET", "/v1/traces/t", patience=15, on=[0])
    assert got.status in (200, 404, 503), got
    return got.status != 404, "the trace, or 503", got


kit.main(check)
