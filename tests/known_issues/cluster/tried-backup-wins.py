"""A backup is tried, with some restarts. One of the tried folders then replaces a lost one.

The cluster loses what it confirmed after the backup. The control does not try the backup.
"""

import shutil

import kit

DEPENDS_ON_TIMING = True


def check():
    cluster = kit.Cluster(3)

    def start():
        for i in range(3):
            cluster.start(i)
        assert kit.until(lambda: cluster.call("GET", "/v1/traces").status == 200, 40)

    def stop_and_copy(name):
        cluster.stop(0, 1, 2)
        for i in range(3):
            shutil.copytree(cluster.data(i), f"{name}{i}")

    def put_back(name, servers):
        for i in servers:
            cluster.wipe(i)
            shutil.copytree(f"{name}{i}", cluster.data(i))

    stop_and_copy("backup")
    start()
    cluster.open_trace("later")
    stop_and_copy("real")
    put_back("backup", range(3))
    for _ in range(0 if kit.CONTROL else 6):
        start()
        cluster.stop(0, 1, 2)
    put_back("real", range(2))
    for i in range(3):
        cluster.start(i)
    got = cluster.call("GET", "/v1/traces/later")
    return got.status == 200, "the trace that the cluster confirmed", got


kit.main(check)
