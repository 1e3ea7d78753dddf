"""A backup with an open trace is unpacked over the folders, which hold a later chunk of it.

The control empties the folders first.
"""

import shutil

import kit


def check():
    cluster = kit.Cluster(3)
    trace = cluster.open_trace("open")
    cluster.upload(trace, {0: b"before"}).must()
    cluster.stop(0, 1, 2)
    for i in range(3):
        shutil.copytree(cluster.data(i), f"backup{i}")
    cluster.start_all()
    cluster.upload(trace, {1: b"after"}).must()
    cluster.stop(0, 1, 2)
    for i in range(3):
        if kit.CONTROL:
            shutil.rmtree(cluster.data(i))
        shutil.copytree(f"backup{i}", cluster.data(i), dirs_exist_ok=True)
    cluster.start_all()
    got = cluster.upload(trace, {1: b"other"})
    assert got.status in (200, 409), got
    return got.status == 200, "the later chunk to be gone", got


kit.main(check)
