"""Measures what looking inside ranks costs a job, and how right the gain of shared cores is.

    inside.py cost OLD_RIPPLECAST RIPPLECAST [--rounds 5] -- mpirun -n 4 ./model
    inside.py rebind RIPPLECAST --shared 'mpirun ...' --spread 'mpirun ...' [--rounds 5]

`cost` gives the agents' processor time as a share of the ranks', which holds on a busy host too,
and the spools' bytes. `rebind` records one job with its cores shared and without. The runs that
are compared alternate. Prints medians and ranges.
"""

import argparse
import ctypes
import json
import os
import shlex
import subprocess
import tempfile
import time
from pathlib import Path
from statistics import median
from typing import Any

SET_CHILD_SUBREAPER = 36


def spread(values: list[float], digits: int = 2) -> str:
    return f"{median(values):.{digits}f} ({min(values):.{digits}f} to {max(values):.{digits}f})"


def record(ripplecast: str, spool: str, job: list[str]) -> dict[str, float]:
    """Agents are orphans, so they are this process's to wait for."""
    line = [ripplecast, "record", "--name", "t", "--offline", "--spool", spool, "--", *job]
    began = time.monotonic()
    child = subprocess.Popen(line, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    _, status, usage = os.wait4(child.pid, 0)
    assert status == 0, f"{line} failed"
    wall_s, agents_s = time.monotonic() - began, 0.0
    try:
        while True:
            agent = os.wait4(-1, 0)[2]
            agents_s += agent.ru_utime + agent.ru_stime
    except ChildProcessError:
        pass
    return {
        "the job, s": wall_s,
        "agents, % of the ranks' time": 100 * agents_s / (usage.ru_utime + usage.ru_stime),
        "spool, kB": sum(file.stat().st_size for file in Path(spool).glob("rank-*")) / 1000,
    }


def cost(binaries: list[str], job: list[str], rounds: int) -> None:
    runs: dict[str, list[dict[str, float]]] = {binary: [] for binary in binaries}
    for binary in binaries * rounds:
        with tempfile.TemporaryDirectory() as spool:
            runs[binary].append(record(binary, spool, job))
    for binary, own in runs.items():
        print(
            binary,
            *(f"{name}: {spread([run[name] for run in own])}" for name in own[0]),
            sep="\n  ",
        )


def diagnosed(ripplecast: str, job: str) -> dict[str, Any]:
    with tempfile.TemporaryDirectory() as folder:
        os.environ["RIPPLECAST_HOME"] = f"{folder}/home"
        record(ripplecast, f"{folder}/spool", shlex.split(job))
        line = [ripplecast, "import", f"{folder}/spool", "--name", "t"]
        subprocess.run(line, check=True, capture_output=True)
        answer: dict[str, Any] = json.loads(
            subprocess.check_output([ripplecast, "--json", "diagnose", "t"])
        )
        return answer


def rebind(ripplecast: str, jobs: list[str], rounds: int) -> None:
    """Other work only ever slows the spread job, so the gain is to its quickest run."""
    runs = [[diagnosed(ripplecast, job) for job in jobs] for _ in range(rounds)]
    shared_s, free_s = ([run[side]["total_ns"] / 1e9 for run in runs] for side in (0, 1))
    said_s, wrongly_s = (
        [
            sum(it["gain_ns"] for it in run[side]["findings"] if it["kind"] == "binding") / 1e9
            for run in runs
        ]
        for side in (0, 1)
    )
    errors = [100 * (said / (own - min(free_s)) - 1) for said, own in zip(said_s, shared_s)]
    print(f"shared, s: {spread(shared_s)}; spread, s: {spread(free_s)}")
    print(f"gain said, s: {spread(said_s)}; of the spread job: {spread(wrongly_s)}")
    print(f"error, %: {spread(errors, 1)}")
    held = sum(
        it["gain_range_ns"][0] <= (own - min(free_s)) * 1e9 <= it["gain_range_ns"][1]
        for run, own in zip(runs, shared_s)
        for it in run[0]["findings"]
        if it["kind"] == "binding"
    )
    print(f"ranges that hold the real gain: {held} of {rounds}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measure", choices=["cost", "rebind"])
    parser.add_argument("words", nargs="+", help="the binaries, and for `cost` the job")
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--shared")
    parser.add_argument("--spread")
    given = parser.parse_intermixed_args()
    ctypes.CDLL(None).prctl(SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    if given.measure == "cost":
        cost(given.words[:2], given.words[2:], given.rounds)
    else:
        rebind(given.words[0], [given.shared, given.spread], given.rounds)


if __name__ == "__main__":
    main()
