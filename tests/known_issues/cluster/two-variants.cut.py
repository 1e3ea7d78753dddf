"""0.3.0 refused other bytes for a chunk, but left them on a disk. A partial seal omits the chunk.

In the control, 0.3.0 refused nothing.
"""

from pathlib import Path

import kit

DEPENDS_ON_TIMING = True
STORED = Path(__file__).resolve().parent / "stored"


def check():
    name, saved_bytes = ("open-trace", 280) if kit.CONTROL else ("refused-value", 10_010)
    kit.shell(f"tar -xJf {STORED}/{name}.tar.xz")
    cluster = kit.Cluster()
    for i in range(5):
        cluster.address(i)
    cluster.start_all()
    trace = cluster.call("GET", "/v1/traces/t").must()["id"]
    assert cluster.call("POST", f"/v1/uploads/{trace}/seal", {"cut": True}).must()["sealed"]
    got = cluster.call("GET", "/v1/traces/t").must()["stored_bytes"]
    assert got in (saved_bytes, saved_bytes - len(b"first")), got
    return got == saved_bytes, f"all {saved_bytes} acknowledged bytes in the sealed trace", got


kit.main(check)
