"""Stores traces whose ranks end unevenly: `write.py BINARY_0.1.0 BINARY_0.2.0`. It needs Open MPI.

Release 0.1.0 accepts them all, which gives the home `accepted`. Release 0.2.0 then refuses to build
them again, which gives the home `stranded` and a `cluster` in the same state.
"""

from __future__ import annotations

import json
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

FIRST, SECOND = (Path(name).resolve() for name in sys.argv[1:3])
HERE = Path(__file__).resolve().parent
IMPORTS = {"unread": "spool", "ring": "ring.csv"}


def call(binary: Path, line: str) -> Any:
    return json.loads(subprocess.check_output([binary, "--json", *line.split()]))


def write_ring(name: str, ranks: int) -> None:
    """A ring of 30 steps with no marks, whose rank 1 ends within the last."""
    rows = ["rank,op,start_ns,end_ns,peer,tag,bytes"]
    for rank in range(ranks):
        for step in range(30):
            at = step * 1_000_000
            rows.append(f"{rank},compute,{at},{at + 900_000},,,")
            if (rank, step) != (1, 29):
                rows.append(f"{rank},send,{at + 900_000},{at + 901_000},{(rank + 1) % ranks},0,8")
                rows.append(f"{rank},recv,{at + 901_000},{at + 905_000},{(rank - 1) % ranks},0,8")
    Path(name).write_text("\n".join(rows) + "\n")


def record() -> None:
    """Whether 0.1.0 takes the unread sends for another step depends on the job's timing."""
    job = "mpirun --oversubscribe --bind-to none -np 3 ./unread"
    for _ in range(20):
        subprocess.check_call([FIRST, *f"record --name u --spool spool --offline -- {job}".split()])
        elsewhere = os.environ | {"RIPPLECAST_HOME": tempfile.mkdtemp()}
        if subprocess.call([FIRST, "import", "spool", "--name", "u"], env=elsewhere) == 0:
            return
        shutil.rmtree("spool")
    sys.exit("release 0.1.0 accepted no recording")


def fill() -> Any:
    for name, source in IMPORTS.items():
        call(FIRST, f"import {source} --name {name}")
        call(FIRST, f"run {name} --slow-compute by=10%")
    return call(FIRST, "traces") | call(FIRST, "runs")


def strand() -> None:
    for name in IMPORTS:
        refused = subprocess.run([SECOND, "wait", name], capture_output=True, text=True)
        assert "is cut off" in refused.stderr, refused


def select_cluster(binary: Path) -> None:
    up = call(binary, "cluster up --servers 3 --threads 1 --dir cluster")
    os.environ.update(RIPPLECAST_URL=up["url"], RIPPLECAST_TOKEN=up["token"])


os.chdir(tempfile.mkdtemp())
os.environ["RIPPLECAST_HOME"] = "accepted"
subprocess.check_call(["mpicc", HERE / "unread.c", "-o", "unread"])
record()
write_ring("ring.csv", 4)

Path("home.json").write_text(json.dumps(fill()) + "\n")
shutil.copytree("accepted", "stranded")
os.environ["RIPPLECAST_HOME"] = "stranded"
strand()

select_cluster(FIRST)
Path("cluster.json").write_text(json.dumps(fill()) + "\n")
call(FIRST, "cluster down --dir cluster")
select_cluster(SECOND)
strand()
call(SECOND, "cluster down --dir cluster")

os.remove("unread")
os.remove("spool/libripplecast_recorder.so")
left_out = [f"--exclude={it}" for it in ["access", "*.log", "*.pid", "server.json", "reserve*"]]
subprocess.check_call(
    ["tar", "-cJf", HERE / "stored.tar.xz", "--numeric-owner", *left_out, *os.listdir()]
)
