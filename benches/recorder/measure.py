"""Measures the accuracy of predictions on real MPI programs.

    measure.py RIPPLECAST ocean|lammps|tcp|bandwidth [ROUNDS [FIRST_CORE]]

Needs Open MPI, gfortran and LAMMPS; the last two also need root. The runs
that are compared alternate, so that the machine's changes of speed hit all alike. Prints
Markdown rows.
"""

import json
import os
import re
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path
from statistics import median, mode, quantiles
from typing import Any

HERE = Path(__file__).resolve().parent
RECORDER = HERE.parents[1] / "crates/recorder"
RIPPLECAST = str(Path(sys.argv[1]).resolve())
OPEN_MPI = ["mpirun.openmpi", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none"]
FIRST_CORE = int(sys.argv[4]) if len(sys.argv) > 4 else 0
PIN = f'exec taskset -c $(({FIRST_CORE} + ${{OMPI_COMM_WORLD_RANK:-0}})) "$@"'


@dataclass
class Program:
    launcher: list[str]
    words: list[str]
    steps: int
    # Which MPI_Irecv of a rank lies in the middle of the run.
    middle_call: int


@dataclass
class Case:
    name: str
    inject: str
    scenario: list[str]


def run(words: list[str], **variables: str) -> str:
    done = subprocess.run(
        words, env=os.environ | variables, capture_output=True, text=True, check=False
    )
    if done.returncode:
        sys.exit(f"{words} failed:\n{done.stdout}{done.stderr}")
    return done.stdout


def ask(*words: str) -> dict[str, Any]:
    return dict(json.loads(run([RIPPLECAST, "--json", *words])))


def number(pattern: str, text: str) -> float:
    return float(re.findall(pattern, text)[0])


def loop_ms(text: str) -> float:
    return 1e3 * number(r"Loop time of +([\d.]+)", text)


def spread(values: list[float]) -> str:
    low, middle, high = quantiles(values, n=4)
    return f"{middle:.2f} ({low:.2f} to {high:.2f})"


def lammps(cells: int, steps: int) -> list[str]:
    variables = ["-var", "cells", str(cells), "-var", "steps", str(steps)]
    return ["lmp", "-log", "none", "-in", str(HERE / "melt.lammps"), *variables]


def build_ocean() -> None:
    sources = [RECORDER / "include/ripplecast.f90", RECORDER / "examples/ocean.F90"]
    run(["mpif90.openmpi", "-O2", *map(str, sources), "-o", "ocean"])


def record(program: Program, name: str, inject: str) -> float:
    """Records the program as `name`, and returns its own figure for a step, in ms."""
    preload = f'INJECT="{inject}" LD_PRELOAD={Path.cwd()}/inject.so:$LD_PRELOAD ' * bool(inject)
    words = ["sh", "-c", preload + PIN, "sh", *program.words]
    spool = str(Path.cwd() / name)
    recorder = [RIPPLECAST, "record", "--name", name, "--offline", "--spool", spool, "--"]
    if "plm_rsh_agent" in program.launcher:
        recorder = [str(HERE / "hosts.sh"), "hub", *recorder]
    step_ms = loop_ms(run([*recorder, *program.launcher, *words])) / program.steps
    health = ask("import", spool, "--name", name)["health"]
    assert health["unmatched"] == 0, health
    return step_ms


def steps_ms(run_name: str) -> float:
    return float(sum(step["duration_ns"] for step in ask("steps", run_name)["steps"])) / 1e6


def blamed(name: str, case: Case) -> int | None:
    """The rank that `why` names most often: for a stall, of its step, and else of five steps."""
    steps = sorted(ask("steps", name)["steps"], key=lambda step: int(step["duration_ns"]))
    middle = len(steps) // 2
    asked = {"stall": steps[-1:], "slow": steps[middle - 2 : middle + 3], "jitter": steps[-5:]}
    ranks: list[int] = []
    for step in asked[case.inject.split()[0]]:
        why = ask("why", name, "--step", str(step["step"]))
        print(name, why["answer"], file=sys.stderr)
        ranks += [cause["rank"] for cause in [why["origin"], *why["causes"]] if cause][:1]
    return mode(ranks) if ranks else None


def accuracy(program: Program, rounds: int) -> None:
    run(["cc", "-O2", "-shared", "-fPIC", str(HERE / "inject.c"), "-o", "inject.so", "-lm"])
    cases = [
        Case("300 ms stall on rank 2", f"stall 2 {program.middle_call} 300", ["--delay"]),
        Case("Rank 1 computes 20% slower", "slow 1 20", ["--slow-compute", "rank=1,by=20%"]),
        Case("Rank 1 computes 100% slower", "slow 1 100", ["--slow-compute", "rank=1,by=100%"]),
        Case("10% jitter on rank 3", "jitter 3 10", ["--jitter", "rank=3,share=10%"]),
        Case("2% jitter on all", "jitter -1 2", ["--jitter", "share=2%"]),
        Case("10% jitter on all", "jitter -1 10", ["--jitter", "share=10%"]),
    ]
    for index, case in enumerate(cases):
        plain, predicted, measured, named = [], [], [], 0
        culprit = int(case.inject.split()[1])
        for turn in range(rounds):
            base, hit = f"base-{index}-{turn}", f"hit-{index}-{turn}"
            plain.append(record(program, base, ""))
            measured.append(record(program, hit, case.inject))
            scenario = [*case.scenario, "--seed", str(turn)]
            if case.scenario == ["--delay"]:
                steps = ask("steps", base)["steps"]
                scenario = ["--delay", f"rank=2,step={steps[len(steps) // 2]['step']},for=300ms"]
            added_ms = steps_ms(str(ask("run", base, *scenario)["run"])) - steps_ms(base)
            predicted.append(plain[-1] + added_ms / program.steps)
            named += culprit >= 0 and blamed(hit, case) == culprit
        error = f"{100 * (median(predicted) / median(measured) - 1):+.1f}%"
        origin = f"{named} of {rounds}" if culprit >= 0 else "none to name"
        cells = [case.name, spread(plain), spread(predicted), spread(measured), error, origin]
        print(f"| {' | '.join(cells)} |", flush=True)
        print(case.name, plain, predicted, measured, file=sys.stderr)


def bandwidth(name: str, program: Program, rounds: int) -> None:
    """Predicts 200 Mbit/s from a recording at 400."""
    plain: list[float] = []
    measured: list[float] = []
    predicted = []
    for turn in range(rounds):
        for mbit, times in (400, plain), (200, measured):
            run([str(HERE / "hosts.sh"), "rate", str(mbit)])
            times.append(record(program, f"{name}-{mbit}-{turn}", ""))
        base = f"{name}-400-{turn}"
        slower = ask("run", base, "--network", "bandwidth=50%")
        print(name, ask("traces", base)["health"]["costs"], slower, file=sys.stderr)
        added_ms = steps_ms(str(slower["run"])) - steps_ms(base)
        predicted.append(plain[-1] + added_ms / program.steps)
    change = (median(predicted) - median(plain)) / (median(measured) - median(plain))
    cells = [name, spread(plain), spread(predicted), spread(measured), f"{change - 1:+.0%}"]
    print(f"| {' | '.join(cells)} |", flush=True)


def main() -> None:
    what, rounds = sys.argv[2], int(sys.argv[3]) if len(sys.argv) > 3 else 15
    local = [*OPEN_MPI, "-n", "4"]
    if what == "lammps":
        accuracy(Program(local, lammps(12, 200), 200, 800), rounds)
    elif what == "ocean":
        build_ocean()
        accuracy(Program(local, ["./ocean", "60", "128"], 60, 2400), rounds)
    else:
        build_ocean()
        hosts = str(HERE / "hosts.sh")
        tcp = ["--mca", "plm_rsh_agent", hosts, "--mca", "plm_rsh_no_tree_spawn", "1"]
        tcp += ["--mca", "pml", "ob1", "--mca", "btl", "tcp,self"]
        tcp += ["--host", ",".join(f"192.0.2.{host}" for host in range(1, 5))]
        run([hosts, "up"])
        try:
            ocean = Program([*local, *tcp], ["./ocean", "60", "128"], 60, 2400)
            if what == "tcp":
                accuracy(ocean, rounds)
            else:
                bandwidth("example", ocean, rounds)
                bandwidth("LAMMPS", Program(ocean.launcher, lammps(12, 60), 60, 0), rounds)
        finally:
            run([hosts, "down"])


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        os.environ |= {"RIPPLECAST_HOME": f"{folder}/home", "RIPPLECAST_URL": ""}
        main()
