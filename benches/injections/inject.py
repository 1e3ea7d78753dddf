"""Injects faults into real MPI programs, and scores what Ripplecast says of them.

    inject.py record RIPPLECAST FOLDER FIRST_SEED..LAST_SEED [FIRST_CORE..LAST_CORE]
    inject.py score RIPPLECAST FOLDER

`record` leaves a spool and a truth.json for each seed in FOLDER, and asks nothing. Ranks are
pinned to the cores given, 0..5 by default, and a job has no more ranks than that.
`score` has `ripplecast-judge`, which must lie beside RIPPLECAST, ask about each of them.
Needs Debian's gromacs, lammps, libpetsc-real-dev, nwchem-openmpi, quantum-espresso and
quantum-espresso-data.
"""

from __future__ import annotations

import json
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Callable

HERE = Path(__file__).resolve().parent
MS = 1_000_000
# Each runs for about three seconds. Paths are relative to a seed's folder.
PROGRAMS = {
    "GROMACS": "gmx_mpi -quiet mdrun -s ../water.tpr -ntomp 1 -pin off -noconfout",
    "LAMMPS": f"lmp -log none -in {HERE}/../recorder/melt.lammps -var cells 16 -var steps 1000",
    "NWChem": f"nwchem.openmpi {HERE}/water.nw",
    "PETSc": "../heat -da_grid_x 300 -da_grid_y 300 -ts_max_steps 150 -ts_max_time 1000",
    "Quantum ESPRESSO": f"pw.x -in {HERE}/silicon.pwi",
}
LAUNCHER = "mpirun.openmpi --allow-run-as-root --oversubscribe --bind-to none --mca btl self,vader"
# A recording is made again unless the fault took this many times what the machine took from any
# other rank. Nothing has been asked about it by then.
DOMINANCE = 3


@dataclass
class Job:
    """A running job, and the times in which its victim was really kept from working."""

    recorder: subprocess.Popen[bytes]
    log: Path
    victim: int
    pids: dict[int, int] = field(default_factory=dict)
    ready_ns: int = 0
    hits: list[tuple[int, int]] = field(default_factory=list)
    lost_ns: int = 0
    # By rank, the time that it has stood in the run queue since MPI_Init.
    queued_ns: dict[int, int] = field(default_factory=dict)
    queued_before_ns: dict[int, int] = field(default_factory=dict)

    def lines(self, word: str) -> list[list[int]]:
        lines = map(str.split, self.log.read_text().splitlines())
        return [list(map(int, line[1:])) for line in lines if line[0] == word]

    def await_ranks(self, ranks: int) -> None:
        while len(self.lines("ready")) < ranks:
            if self.recorder.poll() is not None:
                sys.exit(f"the job failed; see {self.log.parent}")
            time.sleep(0.005)
        self.pids = {rank: pid for rank, pid, _ in self.lines("ready")}
        self.ready_ns = min(time_ns for _, _, time_ns in self.lines("ready"))
        self.sleep(0)
        self.queued_before_ns = dict(self.queued_ns)

    def sleep(self, seconds: float) -> bool:
        """False once a rank has ended."""
        time.sleep(seconds)
        try:
            for rank, pid in self.pids.items():
                total_ns = int(Path(f"/proc/{pid}/schedstat").read_text().split()[1])
                self.queued_ns[rank] = total_ns - self.queued_before_ns.get(rank, 0)
        except OSError:
            return False
        return True

    def stop(self, seconds: float) -> None:
        start_ns = time.monotonic_ns()
        try:
            os.kill(self.pids[self.victim], signal.SIGSTOP)
            time.sleep(seconds)
            os.kill(self.pids[self.victim], signal.SIGCONT)
        except ProcessLookupError:
            return
        self.hit(start_ns, time.monotonic_ns())

    def hit(self, start_ns: int, end_ns: int) -> None:
        self.hits.append((start_ns, end_ns))
        self.lost_ns += end_ns - start_ns


def stopped(job: Job, draw: random.Random) -> str:
    if job.sleep(draw.uniform(0.7, 1.5)):
        job.stop(draw.uniform(0.8, 1.6))
    return "stall"


def hog(job: Job, draw: random.Random) -> str:
    """Eight busy processes share the rank's core for a stretch."""
    if job.sleep(draw.uniform(0.7, 1.3)):
        (core,) = os.sched_getaffinity(job.pids[job.victim])
        spin = ["taskset", "-c", str(core), "sh", "-c", "while :; do :; done"]
        before_ns, hogs = job.queued_ns[job.victim], [subprocess.Popen(spin) for _ in range(8)]
        start_ns = time.monotonic_ns()
        try:
            job.sleep(draw.uniform(1.5, 2.5))
        finally:
            job.hits.append((start_ns, time.monotonic_ns()))
            for process in hogs:
                process.kill()
            for process in hogs:
                process.wait()
        job.lost_ns = job.queued_ns[job.victim] - before_ns
    return "stall"


def throttled(job: Job, draw: random.Random) -> str:
    """The rank runs only for a share of each period, as under a quota: for a stretch, or always."""
    always = draw.random() < 0.5
    stop_s, run_s = (0.03, 0.02) if always else (0.15, 0.05)
    job.sleep(0 if always else draw.uniform(0.7, 1.3))
    while (always or len(job.hits) < 8) and job.sleep(run_s):
        job.stop(stop_s)
    return "slow" if always else "stall"


def output(job: Job, _: random.Random) -> str:
    """The rank does it itself, in output.c."""
    while job.sleep(0.05):
        pass
    for start_ns, end_ns in job.lines("wrote"):
        job.hit(start_ns, end_ns)
    return "stall"


FAULTS: list[Callable[[Job, random.Random], str]] = [stopped, hog, throttled, output]


def prepare(folder: Path) -> None:
    def run(line: str) -> None:
        subprocess.run(line, shell=True, cwd=folder, check=True, capture_output=True)

    folder.mkdir(parents=True, exist_ok=True)
    run(f"cc -O2 -shared -fPIC {HERE}/output.c -o output.so")
    run(f"mpicc.openmpi -O2 {HERE}/heat.c $(pkg-config --cflags --libs petsc) -o heat")
    run("gmx -nobackup solvate -cs spc216.gro -box 4 4 4 -o water.gro")
    molecules = (folder / "water.gro").read_text().count("OW")
    includes = '#include "oplsaa.ff/forcefield.itp"\n#include "oplsaa.ff/spce.itp"\n'
    topology = f"{includes}[ system ]\nwater\n[ molecules ]\nSOL {molecules}\n"
    (folder / "water.top").write_text(topology)
    run(f"gmx -nobackup grompp -f {HERE}/water.mdp -c water.gro -p water.top -o water.tpr")


def record(ripplecast: str, folder: Path, seed: int, cores: range) -> dict[str, Any]:
    """Any twenty seeds in a row give each fault in each program."""
    draw, work = random.Random(seed), folder / "work"
    program, fault = list(PROGRAMS)[seed % len(PROGRAMS)], FAULTS[seed % len(FAULTS)]
    ranks = min(draw.choice([4, 4, 6]), len(cores))
    victim, spool = draw.randrange(ranks), folder / str(seed) / "spool"
    for old in work, spool.parent:
        shutil.rmtree(old, ignore_errors=True)
        old.mkdir()
    variables = {"OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1", "INJECT_LOG": "log"}
    if fault is output:
        variables["INJECT_OUTPUT"] = f"{victim} {draw.randint(400, 700)} {draw.randint(200, 300)}"
    pin = f'exec taskset -c $(({cores.start} + $OMPI_COMM_WORLD_RANK)) "$@"'
    words = [ripplecast, "record", "--name", "t", "--offline", "--spool", str(spool), "--"]
    words += [*LAUNCHER.split(), "-n", str(ranks), "sh", "-c"]
    words += [f"LD_PRELOAD={folder}/output.so:$LD_PRELOAD {pin}", "sh", *PROGRAMS[program].split()]
    (work / "log").touch()
    with (work / "printed").open("w") as printed:
        recorder = subprocess.Popen(
            words, cwd=work, env=os.environ | variables, stdout=printed, stderr=printed
        )
    job = Job(recorder, work / "log", victim)
    job.await_ranks(ranks)
    trouble = fault(job, draw)
    while job.sleep(0.05):
        pass
    if recorder.wait():
        sys.exit(f"the job failed; see {work}")
    for library in spool.glob("*.so"):
        library.unlink()
    hits = [{"start": start - job.ready_ns, "end": end - job.ready_ns} for start, end in job.hits]
    return {
        "program": program,
        "fault": fault.__name__,
        "ranks": ranks,
        "hits": hits,
        "lost_ns": job.lost_ns,
        "machine_ns": max(ns for rank, ns in job.queued_ns.items() if rank != victim),
        "trouble": trouble,
        "culprits": [victim],
        "ask": {"during": [hits[len(hits) * quarter // 4] for quarter in (1, 2, 3) if hits]},
        "noisy": True,
    }


def record_all(ripplecast: str, folder: Path, seeds: range, cores: range) -> None:
    prepare(folder)
    for seed in seeds:
        for attempt in range(1, 6):
            truth = record(ripplecast, folder, seed, cores)
            if truth["lost_ns"] > DOMINANCE * truth["machine_ns"]:
                text = json.dumps(truth | {"attempts": attempt})
                (folder / str(seed) / "truth.json").write_text(text)
                break
        else:
            print(f"seed {seed}: the machine was too busy five times", flush=True)


def score_all(ripplecast: str, folder: Path) -> None:
    def score(path: Path) -> tuple[Path, Any, Any]:
        words = [f"{ripplecast}-judge", "examine", ripplecast, str(path.parent / "spool")]
        report = subprocess.check_output([*words, path.read_text()])
        return path, json.loads(path.read_text()), json.loads(report)

    counts: dict[str, Counter[str]] = {}
    paths = sorted(folder.glob("*/truth.json"), key=lambda path: int(path.parent.name))
    repeated = 0
    with ThreadPoolExecutor(4) as pool:
        for path, truth, report in pool.map(score, paths):
            repeated += truth["attempts"] - 1
            for row in truth["program"], truth["fault"], "~All":
                counts.setdefault(row, Counter())[report["outcome"]] += 1
            if report["complaints"]:
                print(
                    f"seed {path.parent.name} {report['outcome']}: {truth['program']}, "
                    f"{truth['fault']}, rank {truth['culprits'][0]} of {truth['ranks']} lost "
                    f"{truth['lost_ns'] // MS} ms in {len(truth['hits'])} hits",
                    *report["complaints"],
                    sep="\n    ",
                )
    outcomes = ["right", "wrong_rank", "false_healthy", "cannot_tell"]
    print("\n| |", " | ".join(outcomes), "|")
    for row, count in sorted(counts.items()):
        print(f"| {row.lstrip('~')} |", " | ".join(str(count[it]) for it in outcomes), "|")
    print(f"{repeated} recordings were made again because the machine was busy.")


def inclusive(text: str) -> range:
    first, last = map(int, text.split(".."))
    return range(first, last + 1)


def main() -> None:
    if len(sys.argv) < 4 or (sys.argv[1] == "record") != (len(sys.argv) > 4):
        sys.exit(__doc__)
    ripplecast, folder = str(Path(sys.argv[2]).resolve()), Path(sys.argv[3]).resolve()
    if sys.argv[1] == "record":
        cores = sys.argv[5] if len(sys.argv) > 5 else "0..5"
        record_all(ripplecast, folder, inclusive(sys.argv[4]), inclusive(cores))
    else:
        score_all(ripplecast, folder)


if __name__ == "__main__":
    main()
