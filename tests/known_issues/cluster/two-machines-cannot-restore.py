"""Of two machines one is lost and silent, and its backup is started on a new one.

A pause stands for the silence. In the control the lost one's address refuses connections.
"""

import shutil

import kit

DEPENDS_ON_TIMING = True


def check():
    cluster = kit.Cluster(2)
    cluster.open_trace("t")
    cluster.stop(0, 1)
    shutil.copytree(cluster.data(1), "backup")
    cluster.start_all()
    cluster.open_trace("later")
    cluster.kill(1) if kit.CONTROL else cluster.pause(1)
    shutil.copytree("backup", cluster.data(2))
    cluster.start(2, join=[0])
    got = cluster.call("GET", "/v1/traces/t", patience=20, on=[0])
    assert got.status in (200, 503), got
    return got.status == 200, "the cluster to go on", got


kit.main(check)
