"""One of five servers is paused during an upload. Then all are killed, and another stays off.

In the control the paused one catches up first.
"""

import os

import kit

DEPENDS_ON_TIMING = True


def check():
    cluster = kit.Cluster(5)
    trace = cluster.open_trace("t", 1024)
    chunks = {rank: os.urandom(100) for rank in range(1024)}
    cluster.pause(3)
    cluster.upload(trace, chunks).must()
    if kit.CONTROL:
        cluster.resume(3)
        assert cluster.healthy()
    cluster.kill(*range(5))
    back = range(4)
    for i in back:
        cluster.start(i)
    assert all(map(cluster.ready, back))
    got = cluster.upload(trace, chunks)
    assert got.status in (200, 503), got
    return got.status == 200, "acknowledged chunks to be taken again", got


kit.main(check)
