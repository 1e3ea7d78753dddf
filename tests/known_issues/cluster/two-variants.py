"""0.3.0 acknowledged two values for one chunk of an open trace, and both are still taken.

The control sends them for another chunk.
"""

from pathlib import Path

import kit

DEPENDS_ON_TIMING = True
ARCHIVE = Path(__file__).resolve().parent / "stored/two-values.tar.xz"


def check():
    kit.shell(f"tar -xJf {ARCHIVE}")
    cluster = kit.Cluster()
    for i in range(5):
        cluster.address(i)
    cluster.start_all()
    trace = cluster.call("GET", "/v1/traces").must()["traces"][0]["id"]
    rank = 1 if kit.CONTROL else 0
    got = sorted(cluster.upload(trace, {rank: it}).status for it in (b"first", b"other"))
    assert got in ([200, 200], [200, 409]), got
    return got == [200, 409], "one value to be refused", got


kit.main(check)
