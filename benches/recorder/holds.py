#!/usr/bin/env python3
"""Sets the ranks that a delay around a collective really holds against the predicted range.

    holds.py FOLDER BINARY... [--ranks 4] [--seed 0] [--bytes 64 800000] [--by-call]

Runs `holds.c` under both libraries with the delays, and once more without them under the first
binary's recorder. Both are kept in FOLDER, so that other binaries can be scored on the same jobs.
"""

import argparse
import itertools
import json
import os
import subprocess
import tempfile
from collections import Counter, defaultdict
from pathlib import Path
from typing import NamedTuple

DELAY_US = 60_000
LAUNCHERS = {
    "openmpi": ["mpirun.openmpi", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none"],
    "mpich": ["mpirun.mpich"],
}
# A trace does not tell the calls of one list from their likes in the other.
CALLS = [
    "barrier bcast reduce gather scatter allreduce allgather alltoall scan",
    "bcast-none bcast-empty gatherv scatterv allgatherv alltoallv exscan",
]


class Case(NamedTuple):
    """Whether a delay on the `late` rank really held another in one step."""

    step: int
    call: str
    place: str
    late: int
    rank: int
    is_held: bool

    @property
    def region(self) -> str:
        return "between" if self.place == "between" else "before"


def text(*words: object) -> str:
    return subprocess.check_output([str(it) for it in words], text=True, stderr=subprocess.DEVNULL)


def predicted(binary: Path, spool: Path, cases: list[Case]) -> dict[Case, tuple[bool, ...]]:
    """Whether each case's rank is held: at the low end, in the likeliest replay, and at the high.

    The rank gets a second of work after the call in every step. A second's delay on the late rank
    then costs nothing unless it holds that rank.
    """
    groups = defaultdict(list)
    for case in cases:
        groups[case.region, case.late, case.rank].append(case)
    held = {}
    with tempfile.TemporaryDirectory() as home:
        os.environ["RIPPLECAST_HOME"] = home
        text(binary, "import", spool, "--name", "job")
        for (region, late, rank), own in groups.items():
            busy = f"rank={rank},region=after,for=1s"
            run = [binary, "--json", "run", "job", "--delay"]
            base_ns = json.loads(text(*run, busy))["total_ns"]
            sweep = "delay.step=" + ",".join(str(case.step) for case in own)
            delay = f"rank={late},region={region},for=1s"
            answer = json.loads(text(*run, busy, "--delay", delay, "--sweep", sweep))
            for case, variant in zip(own, answer["variants"]):
                total_ns = variant["total_ns"]
                low_ns, high_ns = (variant["range"] or {"total_ns": [total_ns] * 2})["total_ns"]
                held[case] = tuple(ns - base_ns > 5e8 for ns in (low_ns, total_ns, high_ns))
    return held


def cases_in(truth: Path) -> list[Case]:
    lines = map(str.split, truth.read_text().splitlines())
    return [
        Case(int(step) + 1, call, place, int(late), int(rank), really == "1")
        for step, call, place, late, rank, really in lines
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("binaries", type=Path, nargs="+")
    parser.add_argument("--ranks", type=int, default=4)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--bytes", type=int, nargs="+", default=[64, 800_000])
    parser.add_argument("--by-call", action="store_true")
    args = parser.parse_args()
    args.folder.mkdir(parents=True, exist_ok=True)
    counts: dict[tuple[str, ...], Counter[str]] = defaultdict(Counter)
    for library, size, spread_us, (number, calls) in itertools.product(
        LAUNCHERS, args.bytes, [20, 2000], enumerate(CALLS)
    ):
        program = args.folder / library
        if not program.exists():
            text(f"mpicc.{library}", "-O2", "-o", program, Path(__file__).with_suffix(".c"))
        job = [*LAUNCHERS[library], "-n", args.ranks, program.resolve(), size]
        rest = [spread_us, args.seed, *calls.split()]
        spool = args.folder / f"{library}-{args.ranks}-{args.seed}-{size}-{spread_us}-{number}"
        truth = spool.with_suffix(".txt")
        if not truth.exists():
            record = ["record", "--name", "job", "--offline", "--spool", spool, "--"]
            text(args.binaries[0], *record, *job, 0, *rest)
            truth.write_text(text(*job, DELAY_US, *rest))
        for binary in args.binaries:
            for case, (low, likeliest, high) in predicted(binary, spool, cases_in(truth)).items():
                name = [library, case.call, case.place, str(size)] if args.by_call else [library]
                own = counts[(*name, str(binary))]
                own["cases"] += 1
                own["figure wrong"] += likeliest != case.is_held
                own["held, above the range"] += case.is_held and not high
                own["free, below the range"] += low and not case.is_held
                own["left open"] += low != high
    for key, own in sorted(counts.items()):
        print(*key, ", ".join(f"{name}: {count}" for name, count in own.items()))


main()
