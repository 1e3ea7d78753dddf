"""Stores runs of a trace whose graph has more edges than in 0.3.0: `write.py BINARY_0.3.0`.

In 0.3.0 the root of a large broadcast did not wait for its receivers. A second trace has a
clock that 0.3.0 did not repair. Beside the home goes what the release said of each run.
"""

from __future__ import annotations

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

BINARY, HERE = Path(sys.argv[1]).resolve(), Path(__file__).resolve().parent
# The first three have the same timeline now. The last has the same steps, but other rows.
SCENARIOS = [
    "",
    "--delay rank=0,step=2,region=before,for=50ms",
    "--slow-compute region=after,by=20%",
    "--delay rank=2,step=2,region=before,for=50ms",
    "--delay rank=1,step=2,region=before,for=1500us",
]


def call(line: str) -> Any:
    return json.loads(subprocess.check_output([BINARY, "--json", *line.split()]))


os.chdir(tempfile.mkdtemp())
os.environ["RIPPLECAST_HOME"] = "home"
rows = ["rank,step,op,region,start_ns,end_ns,peer,bytes"]
for rank in range(3):
    for step in range(4):
        us = [0, [2000, 1000, 1000][rank], 2100, [3000, 3000, 9000][rank], 9010]
        calls = [("compute,before", ","), ("bcast,", "0,800000")]
        calls += [("compute,after", ","), ("barrier,", ",")]
        for (op, rest), start, end in zip(calls, us, us[1:], strict=False):
            start_ns, end_ns = (1000 * (9010 * step + it) for it in (start, end))
            rows.append(f"{rank},{step},{op},{start_ns},{end_ns},{rest}")
Path("cast.csv").write_text("\n".join([*rows, ""]))
call("import cast.csv --name cast")
# Four ranks send to rank 0, whose clock is 20 ms ahead. Rank 5 starts first and ends last.
rows, now = ["rank,node,step,op,start_ns,end_ns,peer,bytes"], [20_000_000] * 5
for step in range(40):
    sent = 20_000_000 + (step + 1) * 10_000_000
    events = [(0, "compute", now[0] + 5_000_000, ",")]
    for peer in range(1, 5):
        events += [(peer, "compute", sent, ","), (peer, "send", sent + 500, "0,8")]
        events += [(0, "recv", sent + 1500 + 500 * peer, f"{peer},8")]
    for rank, op, end, rest in events:
        ahead = 20_000_000 * (rank == 0)
        rows.append(f"{rank},{rank},{step},{op},{now[rank] + ahead},{end + ahead},{rest}")
        now[rank] = end
    rows.append(f"5,5,{step},compute,{step * 80_000_000},{(step + 1) * 80_000_000},,")
Path("star.csv").write_text("\n".join([*rows, ""]))
call("import star.csv --name star")
said = []
for flags in [*(f"cast {it}" for it in SCENARIOS), "star", "star --delay rank=5,step=3,for=5ms"]:
    run = call(f"run {flags}")
    export = ["export", run["run"], "--format", "csv", "--output", "-"]
    own = {"flags": flags, "rows": subprocess.check_output([BINARY, *export], text=True)}
    own["steps"] = call(f"steps {run['run']}")["steps"]
    said.append(own | {key: run[key] for key in ["run", "digest"]})
Path("home.json").write_text(json.dumps(said) + "\n")
left_out = [f"--exclude={it}" for it in ["access", "*.log", "*.pid", "server.json", "reserve*"]]
subprocess.check_call(
    ["tar", "-cJf", HERE / "stored.tar.xz", "--numeric-owner", *left_out, "home", "home.json"]
)
