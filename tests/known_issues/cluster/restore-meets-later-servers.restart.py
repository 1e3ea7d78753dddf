"""Three servers are restored and confirm a trace. All restart, with two added after the backup.

That trace is lost. The control empties the later two, as the manual says.
"""

import shutil

import kit

DEPENDS_ON_TIMING = True


def check():
    cluster = kit.Cluster(3)
    cluster.stop(0, 1, 2)
    for i in range(3):
        shutil.copytree(cluster.data(i), f"backup{i}")
    for i in range(5):
        cluster.start(i)
    assert kit.until(lambda: all(cluster.member(i).get("voter") for i in range(5)), 40)
    for _ in range(3):
        cluster.stop(*range(5))
        for i in range(5):
            cluster.start(i)
        assert kit.until(lambda: cluster.call("GET", "/v1/traces").status == 200, 40)
    cluster.stop(*range(5))
    for i in range(5 if kit.CONTROL else 3):
        cluster.wipe(i)
    for i in range(3):
        shutil.copytree(f"backup{i}", cluster.data(i))
        cluster.start(i)
    cluster.open_trace("new")
    cluster.stop(0, 1, 2)
    for i in reversed(range(5)):
        cluster.start(i)
    got = cluster.call("GET", "/v1/traces/new")
    assert got.status in (200, 404), got
    return got.status == 200, "the trace that the restored cluster confirmed", got


kit.main(check)
