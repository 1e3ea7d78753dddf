"""Writes the summaries that `tests/runs/older.rs` reads. It takes the binary of release 0.6.0.

It needs the `zstd` program, to find each summary among the home's files.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

MS = 1_000_000
FRAME = b"\x28\xb5\x2f\xfd"


def table(steps: int) -> str:
    """Rank 0 computes longer in the first step, every 20th and the last."""
    lines = ["rank,node,step,op,region,start_ns,end_ns\n"]
    for rank in range(8):
        now = 0
        for step in range(1, steps + 1):
            more = (600 * (step == 1) + 400 * (step % 20 == 0) + 2000 * (step == steps)) * MS
            work, end = now + 50 * MS + more * (rank == 0), now + 50 * MS + more + 20_000
            lines.append(f"{rank},{rank},{step},compute,work,{now},{work}\n")
            lines.append(f"{rank},{rank},{step},allreduce,sum,{work},{end}\n")
            now = end
    return "".join(lines)


for steps in 50, 200:
    with tempfile.TemporaryDirectory() as folder:
        env = {**os.environ, "RIPPLECAST_HOME": f"{folder}/home"}
        Path(folder, "job.csv").write_text(table(steps))
        for words in ["import", f"{folder}/job.csv", "--name", "job"], ["nodes"]:
            subprocess.run([sys.argv[1], *words], env=env, check=True)
        files = [path.read_bytes() for path in Path(folder, "home").rglob("*") if path.is_file()]
        for rest in (rest for held in files for rest in held.split(FRAME)[1:]):
            done = subprocess.run(["zstd", "-dc"], input=FRAME + rest, capture_output=True)
            count = bytes([steps]) if steps < 128 else bytes([steps & 127 | 128, steps >> 7])
            if done.stdout.startswith(b"\x01" + count) and b"work" in done.stdout:
                packed = subprocess.check_output(["zstd", "-c"], input=done.stdout)
                Path(__file__).with_name(f"summary-0.6.0-{steps}.zst").write_bytes(packed)
