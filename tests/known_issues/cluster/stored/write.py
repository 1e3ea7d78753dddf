"""Stores two servers' folders with a trace that 0.3.0 cut at a gap: `write.py BINARY_0.3.0`."""

import struct
import sys
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parent))
import kit  # noqa: E402


def write():
    cluster = kit.Cluster(2)
    trace = cluster.open_trace("cut")
    items = [b"C" + struct.pack("<III", 0, number, 5) + b"chunk" for number in (0, 2)]
    cluster.call("POST", f"/v1/uploads/{trace}/chunks", b"RCU1" + b"".join(items)).must()
    assert cluster.call("POST", f"/v1/uploads/{trace}/seal", {"cut": True}).must()["sealed"]
    assert cluster.healthy()
    cluster.kill(0, 1)
    kit.shell(
        f"tar -cJf {HERE}/cut.tar.xz --numeric-owner --exclude=reserve* --exclude=in-use* s0 s1"
    )
    return True, "an archive", "that"


kit.main(write)
