#!/usr/bin/env python3
"""Records real jobs with known changes, and prints the share that `diff` puts on each change.

usage: diffs.py BINARY HOME [openmpi|mpich|lammps]...

It needs 3 idle cores. Whatever else disturbs the jobs is a true change too, and lowers the share.
Traces that HOME already has are not recorded again.
"""

import json
import os
import subprocess
import sys
from pathlib import Path
from typing import Any

# The old and the new settings, and the cause and region of each finding that is right.
Pair = tuple[str, str, list[tuple[str, str | None]]]
MODEL: list[Pair] = [
    ("", "steps=80", []),
    ("", "log=9000", []),
    ("", "physics=20000", [("compute", "physics")]),
    ("", "dynamics=2000 steps=45", [("compute", "dynamics")]),
    ("", "iterations=12", [("iterations", "solve")]),
    ("", "slow=2", [("nodes", "*")]),
    ("", "halo=30000000", [("transfers", "halo")]),
    ("output=4096", "output=30000000", [("files", "save")]),
    ("slow=2", "slow=2 iterations=9", [("iterations", "solve")]),
    ("physics=20000", "iterations=12", [("compute", "physics"), ("iterations", "solve")]),
]
# LAMMPS marks no regions, so any will do. A longer cut-off is more compute,
# and an uneven split loads one rank.
LAMMPS: list[Pair] = [
    ("", "steps=300", []),
    ("", "cutoff=3.5", [("compute", "*"), ("transfers", "*")]),
    ("", "split=0.66", [("nodes", "*"), ("imbalance", "*")]),
]
MELT = """variable cutoff index 2.5
variable steps index 200
variable split index 0.3333
processors 3 1 1
lattice fcc 0.8442
region box block 0 36 0 14 0 14
create_box 1 box
create_atoms 1 box
mass 1 1.0
velocity all create 3.0 87287
pair_style lj/cut ${cutoff}
pair_coeff 1 1 1.0 1.0
neigh_modify every 20 delay 0 check no
balance 0 x ${split} $(0.5+v_split/2)
fix 1 all nve
run ${steps}
"""


def run(*words: object) -> str:
    allowed = {"OMPI_ALLOW_RUN_AS_ROOT": "1", "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1"}
    variables = {**os.environ, **allowed, "RIPPLECAST_HOME": str(HOME / "home")}
    line = list(map(str, words))
    done = subprocess.run(
        line, cwd=HOME, env=variables, capture_output=True, text=True, check=False
    )
    if done.returncode:
        sys.exit(f"{line}: {done.stderr}")
    return done.stdout


def ask(*words: object) -> dict[str, Any]:
    return dict(json.loads(run(BINARY, "--json", *words).splitlines()[-1]))


def record(kind: str, settings: str) -> str:
    name = "-".join([kind, *settings.replace("=", "").split()])
    job = [f"./model-{kind}", *settings.split()]
    if kind == "lammps":
        variables = [word for one in settings.split() for word in ("-var", *one.split("="))]
        job = ["lmp", "-in", "melt.in", "-log", "none", "-screen", "none", *variables]
    launcher = "mpirun.mpich" if kind == "mpich" else "mpirun.openmpi"
    if all(trace["trace"] != name for trace in ask("traces")["traces"]):
        ask("record", "--name", name, "--", launcher, "--bind-to", "none", "-n", 3, *job)
    return name


def score(kind: str, pair: Pair) -> None:
    diff = ask("diff", record(kind, pair[0]), record(kind, pair[1]))
    parts = [(abs(it["gain_ns"]), (it["cause"], it["region"])) for it in diff["findings"]]
    right = sum(ns for ns, what in parts if {what, (what[0], "*")} & set(pair[2]))
    whole = sum(ns for ns, _ in parts) + abs(diff["unexplained_ns"])
    verdict = f"{right / whole:.0%} right" if pair[2] else f"{len(parts)} findings"
    print(f"{kind} [{pair[0]}] to [{pair[1]}]: {diff['change_percent']:+.1f}%, {verdict}")
    for finding in diff["findings"]:
        print(f"  {finding['step_ns'] / diff['old']['mean_step_ns']:+7.1%} {finding['text']}")


if len(sys.argv) < 3:
    sys.exit(__doc__)
BINARY, HOME = (Path(word).resolve() for word in sys.argv[1:3])
HOME.mkdir(exist_ok=True)
(HOME / "melt.in").write_text(MELT)
for wanted in sys.argv[3:] or ["openmpi", "mpich", "lammps"]:
    if wanted != "lammps":
        source = Path(__file__).resolve().parent / "changes/model.c"
        run(f"mpicc.{wanted}", "-O1", source, "-o", f"model-{wanted}")
    for each in LAMMPS if wanted == "lammps" else MODEL:
        score(wanted, each)
