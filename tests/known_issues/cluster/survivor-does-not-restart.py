"""The survivor of a take-over restarts with its usual `--join`, whose machines are silent.

A pause stands for the silence. In the control their addresses refuse connections.
"""

import kit

DEPENDS_ON_TIMING = True


def check():
    cluster = kit.Cluster(3)
    cluster.open_trace("t")
    cluster.kill(1, 2) if kit.CONTROL else cluster.pause(1, 2)
    cluster.kill(0)
    cluster.start(0, flags="--take-over")
    assert cluster.ready(0), "it did not take over"
    cluster.stop(0)
    cluster.start(0)
    got = cluster.call("GET", "/v1/traces", patience=20)
    assert got.status in (200, 503), got
    return got.status == 200, "the survivor to answer", got


kit.main(check)
