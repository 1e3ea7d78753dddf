"""Three servers are restored, and start together with two that were added after the backup.

The restore is undone. The control empties the later two, as the manual says.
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
    cluster.open_trace("later")
    cluster.stop(*range(5))
    for i in range(5 if kit.CONTROL else 3):
        cluster.wipe(i)
    for i in range(3):
        shutil.copytree(f"backup{i}", cluster.data(i))
    for i in reversed(range(5)):
        cluster.start(i)
    got = cluster.call("GET", "/v1/traces/later")
    assert got.status in (200, 404), got
    return got.status == 404, "all that came after the backup to be gone", got


kit.main(check)
