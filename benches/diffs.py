#!/usr/bin/env python3
"""Records real jobs with known changes, and prints the share that `diff` puts on each change.

usage: diffs.py BINARY HOME [openmpi|mpich|lammps|hypre|gromacs]...

Ranks are pinned to the first 3 cores that it may use, which must be idle. Whatever else disturbs a
job is a true change too, so each is recorded three times and the fastest is kept, before `diff` is
asked. Traces that HOME has are not recorded again. Needs Debian's lammps, libhypre-dev and gromacs.
"""

import json
import os
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
CORES = sorted(os.sched_getaffinity(0))[:3]
AIM = 0.9
# Any program takes these: `take` records it again, `hog` has a busy process share that rank's core,
# and `tcp` sends Open MPI's messages through the loopback device.
OF_THE_MACHINE = ("take", "hog", "tcp")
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
    ("", "cells=18", [("compute", "*"), ("transfers", "*")]),
    ("", "every=4", [("iterations", "*"), ("compute", "*")]),
    ("", "hog=1", [("nodes", "*")]),
    ("cells=3 steps=2000", "cells=3 steps=2000 tcp=1", [("transfers", "*")]),
]
HYPRE: list[Pair] = [
    ("", "take=2", []),
    ("", "side=400", [("compute", "*")]),
    ("", "hog=2", [("nodes", "*")]),
    ("side=60 solves=200", "side=60 solves=200 tcp=1", [("transfers", "*")]),
]
GROMACS: list[Pair] = [
    ("", "steps=900", []),
    ("", "cutoff=1.15", [("compute", "*"), ("transfers", "*")]),
    ("", "hog=0", [("nodes", "*")]),
    ("", "tcp=1", [("transfers", "*")]),
]
PAIRS = {"openmpi": MODEL, "mpich": MODEL, "lammps": LAMMPS, "hypre": HYPRE, "gromacs": GROMACS}
MELT = """variable cutoff index 2.5
variable steps index 200
variable split index 0.3333
variable cells index 14
variable every index 20
processors 3 1 1
lattice fcc 0.8442
region box block 0 36 0 ${cells} 0 ${cells}
create_box 1 box
create_atoms 1 box
mass 1 1.0
velocity all create 3.0 87287
pair_style lj/cut ${cutoff}
pair_coeff 1 1 1.0 1.0
neigh_modify every ${every} delay 0 check no
balance 0 x ${split} $(0.5+v_split/2)
fix 1 all nve
run ${steps}
"""


def run(*words: object) -> str:
    allowed = {"OMPI_ALLOW_RUN_AS_ROOT": "1", "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1"}
    variables = {
        **os.environ,
        **allowed,
        "OMP_NUM_THREADS": "1",
        "RIPPLECAST_HOME": str(HOME / "home"),
    }
    line = list(map(str, words))
    done = subprocess.run(
        line, cwd=HOME, env=variables, capture_output=True, text=True, check=False
    )
    if done.returncode:
        sys.exit(f"{line}: {done.stderr}")
    return done.stdout


def ask(*words: object) -> dict[str, Any]:
    return dict(json.loads(run(BINARY, "--json", *words).splitlines()[-1]))


def water(cutoff: str) -> None:
    # Whole copies of the sample, which is in equilibrium.
    box = [copies * 1.86206 for copies in (3, 2, 2)]
    run("gmx", "-nobackup", "solvate", "-cs", "spc216.gro", "-box", *box, "-o", "conf.gro")
    molecules = (HOME / "conf.gro").read_text().count("OW")
    includes = '#include "oplsaa.ff/forcefield.itp"\n#include "oplsaa.ff/spce.itp"\n'
    system = f"[ system ]\nwater\n[ molecules ]\nSOL {molecules}\n"
    (HOME / "topol.top").write_text(includes + system)
    parameters = (HERE / "injections/water.mdp").read_text()
    (HOME / "grompp.mdp").write_text(parameters.replace("= 0.9", f"= {cutoff}"))
    run("gmx", "-nobackup", "grompp")


def prepare(kind: str, given: dict[str, str]) -> list[object]:
    """Gives the job's command."""
    if kind == "lammps":
        (HOME / "melt.in").write_text(MELT)
        variables = [word for one in given.items() for word in ("-var", *one)]
        return ["lmp", "-in", "melt.in", "-log", "none", "-screen", "none", *variables]
    if kind == "hypre":
        source = HERE / "recorder/multigrid.c"
        run("mpicc.openmpi", "-O2", "-I/usr/include/hypre", source, "-o", kind, "-lHYPRE")
        return [f"./{kind}", given.get("side", 300), given.get("solves", 30)]
    if kind == "gromacs":
        water(given.get("cutoff", "0.9"))
        flags = ["-pin", "off", "-noconfout", "-notunepme", "-dlb", "no"]
        return ["gmx_mpi", "-nobackup", "mdrun", *flags, "-nsteps", given.get("steps", 600)]
    run(f"mpicc.{kind}", "-O1", HERE / "changes/model.c", "-o", kind)
    return [f"./{kind}", *map("=".join, given.items())]


def parse(settings: str) -> dict[str, str]:
    return dict(one.split("=") for one in settings.split())


def record(kind: str, settings: str, turn: int) -> str:
    name = "-".join([kind, *settings.replace("=", "").split(), str(turn)])
    given = parse(settings)
    if any(trace["trace"] == name for trace in ask("traces")["traces"]):
        return name
    job = prepare(kind, {key: given[key] for key in given if key not in OF_THE_MACHINE})
    launcher = ["mpirun.openmpi", "--mca", "btl", "self,vader"]
    if kind == "mpich":
        launcher = ["mpirun.mpich"]
    elif "tcp" in given:
        launcher[-1:] = ["self,tcp", "--mca", "btl_tcp_if_include", "lo"]
    cores = " ".join(map(str, CORES))
    pin = f'cores=({cores}); exec taskset -c ${{cores[OMPI_COMM_WORLD_RANK + PMI_RANK]}} "$@"'
    launcher += ["--bind-to", "none", "-n", "3", "bash", "-c", pin, "bash"]
    with ExitStack() as stack:
        if "hog" in given:
            busy = ["taskset", "-c", str(CORES[int(given["hog"])]), "sha1sum", "/dev/zero"]
            stack.callback(stack.enter_context(subprocess.Popen(busy)).kill)
        ask("record", "--name", name, "--", *launcher, *job)
    return name


def fastest(kind: str, settings: str) -> str:
    names = [record(kind, settings, turn) for turn in range(3)]
    return min(names, key=lambda name: ask("run", name)["total_ns"])


def score(kind: str, pair: Pair) -> bool:
    diff = ask("diff", fastest(kind, pair[0]), fastest(kind, pair[1]))
    culprits = [int(rank) for key, rank in parse(pair[1]).items() if key in ("slow", "hog")]

    def is_right(finding: dict[str, Any]) -> bool:
        cause = finding["cause"]
        is_innocent = cause == "nodes" and culprits and finding["ranks"] != culprits
        return not is_innocent and bool({(cause, finding["region"]), (cause, "*")} & set(pair[2]))

    findings = diff["findings"]
    right = sum(abs(it["gain_ns"]) for it in findings if is_right(it))
    whole = sum(abs(it["gain_ns"]) for it in findings) + abs(diff["unexplained_ns"])
    holds = bool(right >= AIM * whole if pair[2] else not findings)
    verdict = f"{right / whole:.0%} right" if pair[2] else f"{len(findings)} findings"
    change = f"[{pair[0]}] to [{pair[1]}]: {diff['change_percent']:+.1f}%"
    print(f"{'ok' if holds else 'MISS'} {kind} {change}, {verdict}", flush=True)
    for it in findings:
        print(f"  {it['step_ns'] / diff['old']['mean_step_ns']:+7.1%} {it['cause']}: {it['text']}")
    return holds


if len(sys.argv) < 3:
    sys.exit(__doc__)
BINARY, HOME = (Path(word).resolve() for word in sys.argv[1:3])
HOME.mkdir(exist_ok=True)
held = [score(kind, pair) for kind in sys.argv[3:] or PAIRS for pair in PAIRS[kind]]
print(f"{sum(held)} of {len(held)} pairs hold")
