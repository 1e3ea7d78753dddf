#!/usr/bin/env python3
"""Measures how far restarts move the time that noise adds, against one unbroken clock.

    cargo build --release -p ripplecast-sim --example restart_error
    benches/restarts.py target/release/examples/restart_error [--seeds N] [TRACE...]

A trace is a table or an OTF2 archive. With none it takes generated traces, and even loops that
periodic noise can lock on to. It fails if an error is over 1% by three times its standard error.
"""

import argparse
import random
import re
import subprocess
import sys
import tempfile
from pathlib import Path

MS = 1_000_000
GENERATED = [
    "ocean 4096 400",
    "solver 4096 40",
    "hotspot 4096 400",
    "coupled 4096 600",
]
TICKS = "detours=0 40us\n25ms 60us\n41ms 1700us\n75ms 200us,period=100ms"
DAEMON = "detours=0 40us\n250ms 600us\n410ms 10ms\n750ms 200us,period=1s"
PERIODIC = "share=2%,pattern=periodic"
KINDS = ["share=2%", "share=2%,detour=100us", PERIODIC, f"{PERIODIC},detour=100us", TICKS, DAEMON]
JITTERS = [who + kind for who in ("", "shared=all,", "rank=1,", "node=0,") for kind in KINDS]


def lockstep(path: Path, step_ms: int) -> list[str]:
    """Writes even steps in which rank 1 has 0.7 ms to spare, and gives noise that may lock on."""
    draw, now = random.Random(1), 0
    with path.open("w") as table:
        table.write("rank,step,op,start_ns,end_ns\n")
        for step in range(400_000 // step_ms):
            entries = [
                now + int(draw.gauss(step_ms * MS - spare, 20_000)) for spare in (0, 700_000)
            ]
            end = max(entries) + 5_000
            for rank, entry in enumerate(entries):
                table.write(
                    f"{rank},{step},compute,{now},{entry}\n{rank},{step},allreduce,{entry},{end}\n"
                )
            now = end
    whole_us = step_ms * max(2, 50 // step_ms) * 1000
    return [
        f"rank=1,detour=1ms,period={whole_us + more}us"
        for more in (
            -1500,
            0,
            200,
            400,
            1200,
            step_ms * 333,
            step_ms * 333 + 100,
            step_ms * 500 + 100,
        )
    ]


def measure(example: str, trace: list[str], seeds: int, jitters: list[str]) -> bool:
    said = subprocess.run(
        [example, *trace, str(seeds), *jitters], check=True, stdout=subprocess.PIPE, text=True
    )
    print(" ".join(trace), said.stdout, sep="\n", flush=True)
    errors = re.findall(r"error +([+-][\d.]+)% ± ([\d.]+)", said.stdout)
    return all(abs(float(mean)) - 3 * float(doubt) <= 1 for mean, doubt in errors)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("example")
    parser.add_argument("traces", nargs="*")
    parser.add_argument("--seeds", type=int, default=64)
    given = parser.parse_intermixed_args()
    traces = [[path] for path in given.traces] or [words.split() for words in GENERATED]
    held = [measure(given.example, trace, given.seeds, JITTERS) for trace in traces]
    with tempfile.TemporaryDirectory() as folder:
        for step_ms in [] if given.traces else [5, 45, 101, 150, 400]:
            path = Path(folder) / f"lockstep-{step_ms}ms.csv"
            held.append(measure(given.example, [str(path)], given.seeds, lockstep(path, step_ms)))
    sys.exit(not all(held))


if __name__ == "__main__":
    main()
