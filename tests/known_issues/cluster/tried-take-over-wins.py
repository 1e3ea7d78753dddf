"""One folder of a backup is tried with `--take-over`, and later replaces that server's lost disk.

It starts before the others, without `--join`. The control uses the untouched backup.
"""

import shutil

import kit

DEPENDS_ON_TIMING = True


def check():
    cluster = kit.Cluster(3)
    cluster.open_trace("early")
    cluster.stop(0, 1, 2)
    shutil.copytree(cluster.data(2), cluster.data(3))
    if not kit.CONTROL:
        cluster.start(3, join=[], flags="--take-over")
        assert cluster.ready(3), "the trial did not start"
        cluster.stop(3)
    for i in range(3):
        cluster.start(i, join=[0, 1, 2])
    assert all(map(cluster.ready, range(3))), "the servers did not start"
    cluster.open_trace("later")
    cluster.stop(0, 1, 2)
    cluster.wipe(2)
    shutil.copytree(cluster.data(3), cluster.data(2))
    cluster.start(2, join=[])
    cluster.ready(2, 15)
    for i in range(2):
        cluster.start(i)

    def look():
        return cluster.call("GET", "/v1/traces/later", on=[0, 1])

    kit.until(lambda: look().status == 404, 15)
    got = look()
    assert got.status in (200, 404), got
    return got.status == 200, "the confirmed trace", got


kit.main(check)
