"""Five servers are killed during an upload, and four return. In the control all five do."""

import os

import kit

DEPENDS_ON_TIMING = True


def check():
    cluster = kit.Cluster(5)
    trace = cluster.open_trace("t", 256)
    chunks = {rank: os.urandom(100) for rank in range(256)}
    cluster.upload(trace, chunks).must()
    assert cluster.healthy()
    cluster.kill(*range(5))
    back = range(5 if kit.CONTROL else 4)
    for i in back:
        cluster.start(i)
    assert all(map(cluster.ready, back))
    got = cluster.upload(trace, chunks)
    assert got.status in (200, 503), got
    return got.status == 200, "acknowledged chunks to be taken again", got


kit.main(check)
