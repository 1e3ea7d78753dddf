"""0.3.0 acknowledged a rank's chunks 0 and 2, and cut the trace at the gap.

Chunk 2 is refused when it is sent again. The control sends chunk 0.
"""

import struct
from pathlib import Path

import kit

DEPENDS_ON_TIMING = True
ARCHIVE = Path(__file__).resolve().parent / "stored/cut.tar.xz"


def check():
    kit.shell(f"tar -xJf {ARCHIVE}")
    cluster = kit.Cluster()
    for i in range(2):
        cluster.address(i)
    cluster.start_all()
    trace = cluster.call("GET", "/v1/traces").must()["traces"][0]["id"]
    batch = b"RCU1C" + struct.pack("<III", 0, 0 if kit.CONTROL else 2, 5) + b"chunk"
    got = cluster.call("POST", f"/v1/uploads/{trace}/chunks", batch)
    assert got.status in (200, 409), got
    return got.status == 200, "an acknowledged chunk to be taken again", got


kit.main(check)
