"""Five servers of 0.3.0 hold an open trace. They are upgraded, and one does not come back.

In the control it does.
"""

from pathlib import Path

import kit

DEPENDS_ON_TIMING = True
ARCHIVE = Path(__file__).resolve().parent / "stored/open-trace.tar.xz"


def check():
    kit.shell(f"tar -xJf {ARCHIVE}")
    cluster = kit.Cluster()
    for i in range(5):
        cluster.address(i)
    back = range(5 if kit.CONTROL else 4)
    for i in back:
        cluster.start(i)
    assert all(map(cluster.ready, back))
    trace = cluster.call("GET", "/v1/traces").must()["traces"][0]["id"]
    for rank in range(0, 512, 16):
        got = cluster.call("GET", f"/v1/uploads/{trace}/chunks/{rank}/0")
        if got.status != 200:
            break
        assert got.body == b"chunk %d" % rank, got
    assert got.status in (200, 503), got
    return got.status == 200, "acknowledged chunks to be read with one machine lost", got


kit.main(check)
