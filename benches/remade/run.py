#!/usr/bin/env python3
"""Predicts changes to real MPI programs, makes them, and prints both as rows of a table.

Each round records a program as it is and then as changed. Figures are of the median step, and a
row has the median round's, with the least and the most of the re-runs.
"""

from __future__ import annotations

import argparse
import json
import shlex
import subprocess
from dataclasses import dataclass
from pathlib import Path
from statistics import median
from typing import Any

HERE = Path(__file__).resolve().parent
MELT = (HERE.parent / "recorder/melt.lammps").read_text()


@dataclass
class Case:
    name: str
    program: str
    changed: str
    flags: str
    step_region: str
    is_cyclic: bool = False


def own(program: str, change: str, flags: str) -> Case:
    words = f"./programs {program} 60"
    return Case(f"{program} {change}", words, f"{words} {change}", flags, program, not change)


def lammps(change: str, before: str, after: str, flags: str) -> Case:
    words = [f"lmp -log none -var cells 20 -var steps 100 -in {it}" for it in (before, after)]
    return Case(f"LAMMPS {change}", words[0], words[1], flags, "", not change)


CASES = [
    own("jacobi", "overlap", "--overlap region=halo"),
    own("jacobi", "overlap-sum", "--overlap region=residual"),
    own("jacobi", "no-barriers", "--drop call=barrier,region=timer"),
    own("jacobi", "", "--place order=cyclic"),
    own("cg", "rare-checks", "--drop region=residual,keep=10"),
    own("cg", "", "--place order=cyclic"),
    own("tracers", "merge", "--merge region=halo,every=8"),
    own("tracers", "", "--place order=cyclic"),
    lammps("no-barriers", "synced.lammps", "melt.lammps", "--drop call=barrier"),
    lammps("", "melt.lammps", "melt.lammps", "--place order=cyclic"),
]


@dataclass
class Site:
    options: argparse.Namespace

    def ask(self, line: str) -> Any:  # noqa: ANN401
        words = [self.options.binary, *shlex.split(line), "--json"]
        return json.loads(subprocess.run(words, check=True, stdout=subprocess.PIPE).stdout)

    def step_ns(self, run: str) -> float:
        return float(median(step["duration_ns"] for step in self.ask(f"steps {run}")["steps"]))

    def record(self, name: str, case: Case, is_changed: bool) -> float:
        hosts, each = self.options.hosts.split(","), self.options.per_host
        is_cyclic = is_changed and case.is_cyclic
        lines = hosts * each if is_cyclic else [host for host in hosts for _ in range(each)]
        Path("hosts").write_text("".join(f"{host}\n" for host in lines))
        launch = self.options.launcher.format(hosts="hosts", ranks=len(lines))
        program = case.changed if is_changed else case.program
        line = f"{self.options.binary} record --name {name} --offline --spool {Path.cwd() / name}"
        words = shlex.split(f"{self.options.within} {line} -- {launch} {program}")
        subprocess.run(words, check=True, stdout=subprocess.DEVNULL)
        steps = f"--step-region {case.step_region}" if case.step_region else ""
        self.ask(f"import {name} --name {name} {steps}")
        return self.step_ns(name)

    def row(self, number: int, case: Case) -> str:
        before_ns, said, truths = [], [], []
        for turn in range(self.options.rounds):
            name = f"case{number}-{turn}"
            before_ns.append(self.record(name, case, False))
            truths.append(self.record(f"{name}-changed", case, True))
            run = self.ask(f"run {name} {case.flags}")
            step_ns, total_ns = self.step_ns(run["run"]), run["total_ns"]
            steps = len(self.ask(f"steps {name}")["steps"])
            ends = (run["range"] or {"total_ns": [total_ns] * 2})["total_ns"]
            changes_ns = [step_ns + (ns - total_ns) / steps for ns in (total_ns, *ends)]
            said.append([ns / before_ns[-1] - 1 for ns in changes_ns])
        base_ns = median(before_ns)
        figure, low, high = (median(column) for column in zip(*said, strict=True))
        true, least, most = (of(truths) / base_ns - 1 for of in (median, min, max))
        return (
            f"| {case.name} | `{case.flags}` | {base_ns / 1e6:.2f} ms "
            f"({min(before_ns) / 1e6:.2f} to {max(before_ns) / 1e6:.2f}) "
            f"| {figure:+.1%} ({low:+.1%} to {high:+.1%}) "
            f"| {true:+.1%} ({least:+.1%} to {most:+.1%}) |"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", help="ripplecast; run this in a new folder that all hosts see")
    parser.add_argument("--hosts", required=True, help="with commas")
    parser.add_argument("--per-host", type=int, default=2)
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--mpicc", default="mpicc.openmpi")
    parser.add_argument(
        "--launcher",
        default="mpirun.openmpi --oversubscribe --map-by seq --hostfile {hosts} -n {ranks}",
        help="{hosts} is a file with each rank's host",
    )
    parser.add_argument("--within", default="", help="a command that the recording runs under")
    parser.add_argument("--only", default="", help="the cases that have this in their names")
    options = parser.parse_args()
    source = str(HERE / "programs.c")
    subprocess.run(
        [options.mpicc, "-O2", "-g", "-fno-optimize-sibling-calls", source, "-o", "programs"],
        check=True,
    )
    Path("melt.lammps").write_text(MELT)
    Path("synced.lammps").write_text(MELT.replace("run ${steps}", "timer sync\nrun ${steps}"))
    print("| Program | Flags | Step before | Predicted | Run again |\n|---|---|---|---|---|")
    for number, case in enumerate(CASES):
        if options.only in case.name:
            print(Site(options).row(number, case), flush=True)


if __name__ == "__main__":
    main()
