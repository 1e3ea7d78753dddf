#!/usr/bin/env python3
"""Sets the ranks that a delay around a collective really holds against the predicted ones.

    holds.py FOLDER BINARY... [--ranks 4] [--seed 0] [--bytes 64 800000] [--by-call]

Runs `holds.c` under both libraries with the delays, and once more without them under the first
binary's recorder. Both are kept in FOLDER, so that other binaries can be scored on the same jobs.
"""

import argparse
import csv
import io
import itertools
import json
import os
import subprocess
import tempfile
from collections import Counter
from pathlib import Path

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


def text(*words: object) -> str:
    return subprocess.check_output([str(it) for it in words], text=True, stderr=subprocess.DEVNULL)


def predicted(binary: Path, spool: Path, ranks: int) -> set[tuple[str, int, int, int]]:
    """The region and rank of a delay, and each step and rank that it holds."""
    held = set()
    with tempfile.TemporaryDirectory() as home:
        os.environ["RIPPLECAST_HOME"] = home
        text(binary, "import", spool, "--name", "job")
        for region, late in itertools.product(["before", "between"], range(ranks)):
            delay = f"rank={late},region={region},for=1s"
            run = json.loads(text(binary, "--json", "run", "job", "--delay", delay))["run"]
            table = text(binary, "export", run, "--format", "csv", "--output", "-")
            began: dict[tuple[int, int], int] = {}
            for row in csv.DictReader(io.StringIO(table)):
                if row["step"] and row["op"] == "compute":
                    key, start_ns = (int(row["step"]), int(row["rank"])), int(row["start_ns"])
                    if (
                        start_ns - began.setdefault(key, start_ns) > 5e8
                        and row["region"] == "after"
                    ):
                        held.add((region, late, *key))
    return held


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
    counts: dict[tuple[str, ...], Counter[tuple[bool, bool]]] = {}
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
            held = predicted(binary, spool, args.ranks)
            for step, call, place, late, rank, really in map(str.split, truth.open()):
                region = place.replace("blocking", "before")
                is_held = (region, int(late), int(step) + 1, int(rank)) in held
                name = [library, call, place, str(size)] if args.by_call else [library]
                counts.setdefault((*name, str(binary)), Counter())[really == "1", is_held] += 1
    for key, own in sorted(counts.items()):
        missed, false = own[True, False], own[False, True]
        held_count, free_count = missed + own[True, True], false + own[False, False]
        print(*key, f"missed {missed} of {held_count}, false {false} of {free_count}")


main()
