"""A server misses an upload of an open trace. Before it is back, all stop and one loses `store/`.

The trace's chunks stay unavailable, though a sound copy of each is left. In the control the server
catches up first. With `--cure`, the lost packs are also taken off the roll.
"""

import shutil
import sys

import kit

DEPENDS_ON_TIMING = True


def check():
    cluster = kit.Cluster(3)
    trace = cluster.open_trace("open")
    cluster.upload(trace, {0: b"first"}).must()
    cluster.stop(2)
    cluster.upload(trace, {1: b"second"}).must()
    if kit.CONTROL:
        cluster.start(2)
        assert cluster.ready(2) and cluster.healthy()
        cluster.stop(2)
    cluster.stop(0, 1)
    shutil.rmtree(f"{cluster.data(0)}/store")
    cluster.start_all()
    if "--cure" in sys.argv:
        assert not cluster.healthy(10)
        cluster.stop(0)
        kit.shell(f"find {cluster.data(0)}/roll -type f -delete")
        cluster.start(0)
        assert cluster.ready(0)
    cluster.healthy(20)
    got = cluster.call("GET", f"/v1/uploads/{trace}/chunks/1/0", patience=5)
    assert got.status in (200, 503), got
    return got.body == b"second", "an acknowledged chunk to be read", got


kit.main(check)
