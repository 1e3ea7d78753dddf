#!/usr/bin/env python3
"""Looks for cliffs: ten times the input may cost at most fifteen times the time and memory.

Each command is a process of its own, with the embedded server, so every question is cold. A row has
the larger trace's seconds, CPU seconds and peak MiB, each with its ratio to the smaller trace's.
"""

from __future__ import annotations

import json
import os
import shlex
import subprocess
import sys
import tempfile
import time
from argparse import Namespace
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import NamedTuple

from cluster import Json, arguments
from measure import JITTER, Trace
from shapes import SHAPES, table

MOST_GROWTH = 15
# Those that the generator makes: the pattern, and the ranks and steps at scale 1 and 10.
GENERATED = {
    "short_steps": ("ring", (64, 4000), (64, 40000)),
    "wide_ring": ("ring", (100_000, 3), (1_000_000, 3)),
}


class Cost(NamedTuple):
    seconds: float
    cpu_seconds: float
    mib: float


def call(binary: Path, home: Path, command: str) -> tuple[Json, Cost]:
    environment = {**os.environ, "RIPPLECAST_HOME": str(home), "RIPPLECAST_URL": ""}
    words, before = [str(binary), *shlex.split(command), "--json"], time.perf_counter()
    with tempfile.TemporaryFile() as out:
        child = subprocess.Popen(words, env=environment, stdout=out, stderr=subprocess.DEVNULL)
        _, child.returncode, usage = os.wait4(child.pid, 0)
        seconds = time.perf_counter() - before
        out.seek(0)
        if child.returncode != 0:
            raise SystemExit(f"`{command}` failed: {out.read(500).decode()}")
        # Python's memory counts towards its next child's peak, so long lists are not parsed.
        reply = json.load(out) if command.startswith("why") else {}
    return reply, Cost(seconds, usage.ru_utime + usage.ru_stime, usage.ru_maxrss / 1024)


def costs(options: Namespace, folder: Path, shape: str, scale: int) -> Iterator[tuple[str, Cost]]:
    """Makes one trace, and gives the least cost of each command."""
    if shape in GENERATED:
        pattern, small, large = GENERATED[shape]
        trace = Trace(pattern, *(small if scale == 1 else large), options.seed, stall=True)
        name, making, (rank, step) = trace.name, trace.command(), trace.origin
    else:
        with ProcessPoolExecutor(1) as apart:
            written = apart.submit(table, shape, scale, options.seed, options.keep or folder)
        path, (rank, step) = written.result()
        name, making = shape, f"import {path} --name {shape}"
    home = (options.keep or folder) / f"{shape}-{scale}-{options.seed}"
    if home.exists():
        call(options.binary, home, f"delete {name}")
    yield "import", call(options.binary, home, making)[1]
    for label, command in {
        "run": f"run {name} {JITTER} --fresh",
        "why": f"why {name} --step {step} --limit 10",
        "stalls": f"stalls {name}",
        "waits": f"waits {name}",
        "waits A..B": f"waits {name} --steps {step // 3}..{step}",
    }.items():
        calls = [call(options.binary, home, command) for _ in range(options.repeats)]
        if label == "why" and (calls[0][0]["origin"] or {}).get("rank") != rank:
            label = "why (MISSED)"
        yield label, Cost(*map(min, zip(*(cost for _, cost in calls), strict=True)))


def main() -> None:
    names = [*GENERATED, *SHAPES]
    parser = arguments(__doc__)
    parser.add_argument("shapes", nargs="*", default=names, help=", ".join(names))
    parser.add_argument("--keep", type=Path, help="leaves tables and homes here, and reuses tables")
    options = parser.parse_args()
    if unknown := set(options.shapes) - set(names):
        parser.error(f"there is no shape {unknown.pop()}")

    print(f"{f'seed {options.seed}':<28}{'seconds':>14}{'CPU seconds':>14}{'MiB':>14}")
    has_failed = False
    for shape in options.shapes:
        try:
            with tempfile.TemporaryDirectory(dir=options.dir) as folder:
                small, large = (list(costs(options, Path(folder), shape, it)) for it in (1, 10))
        except SystemExit as failure:
            print(f"{shape} FAILED: {failure}", flush=True)
            has_failed = True
            continue
        for (first, before), (label, after) in zip(small, large, strict=True):
            label = max(first, label)
            ratios = [b / a for a, b in zip(before, after, strict=True)]
            cells = "".join(f"{b:8.2f}{it:5.1f}x" for b, it in zip(after, ratios, strict=True))
            is_cliff = max(ratios) > MOST_GROWTH
            print(f"{shape:<15}{label:<13}{cells}{'  CLIFF' * is_cliff}", flush=True)
            has_failed |= is_cliff or "MISSED" in label
    sys.exit(has_failed)


if __name__ == "__main__":
    main()
