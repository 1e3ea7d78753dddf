"""All holders' packs are away as they start, and an acknowledged chunk is said not to exist.

In the control they go away after the start.
"""

import os

import kit

DEPENDS_ON_TIMING = True


def check():
    cluster = kit.Cluster(3)
    trace = cluster.open_trace("t")
    cluster.upload(trace, {0: os.urandom(100)}).must()
    cluster.kill(0, 1, 2)
    if kit.CONTROL:
        cluster.start_all()
    for i in range(3):
        os.rename(f"{cluster.data(i)}/store/packs", f"packs{i}")
    if not kit.CONTROL:
        cluster.start_all()
    got = cluster.call("GET", f"/v1/uploads/{trace}/chunks/0/0", patience=15)
    return got.status != 404, 'the chunk, or "unavailable"', got


kit.main(check)
