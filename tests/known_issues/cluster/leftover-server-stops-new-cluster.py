"""A cluster of four is founded anew on two machines. A third then starts on its old folder.

The control has emptied that too.
"""

import time

import kit

DEPENDS_ON_TIMING = True


def check():
    cluster = kit.Cluster(4)
    assert kit.until(lambda: all(cluster.member(i).get("voter") for i in range(4)), 30)
    time.sleep(1)
    cluster.stop(0, 1, 2, 3)
    for i in range(3 if kit.CONTROL else 2):
        cluster.wipe(i)
    cluster.form(2)
    cluster.open_trace("t")
    cluster.start(2)
    time.sleep(15)
    got = cluster.ask(0, "GET", "/v1/traces/t")
    assert got.status in (200, 503), got
    return got.status == 200, "the new cluster's first server to answer", got


kit.main(check)
