"""Measures what recording costs on a node with no idle core, beside other releases and EZTrace.

    cost.py RIPPLECAST [OTHER_RIPPLECAST ...] [--ranks 8] [--rounds 5] [--only calls|solver]

Needs Open MPI, and Debian's libhypre-dev and eztrace. A job and its agents get as many cores as it
has ranks. The runs that are compared alternate. Prints medians and ranges, in Markdown.
"""

import argparse
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path
from statistics import median
from typing import Any

HERE = Path(__file__).resolve().parent
UNTRACED, EZTRACE = "untraced", "EZTrace"
LAUNCHER = ["mpirun.openmpi", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none"]
LAUNCHER += ["--mca", "mpi_yield_when_idle", "0"]
EVENT_RATES = [200_000, 1_000_000]
CALLS = 4_800_000
TURNS = 12
SHAPES = {
    "loop": "Calls in a loop",
    "tags": "A new tag each round",
    "overlap": "Requests that always overlap",
    "shuffled": "Waits in a random order",
    "threads": "Two calling threads",
}


def run(words: list[str]) -> str:
    done = subprocess.run(words, capture_output=True, text=True, check=False)
    if done.returncode:
        sys.exit(f"{words} failed:\n{done.stdout}{done.stderr}")
    return done.stdout


def number(pattern: str, text: str) -> float:
    return float(re.findall(pattern, text)[0])


def loop_s(text: str) -> float:
    return number(r"Loop time of ([\d.]+)", text)


def launch(tracer: str, cores: list[int], program: list[str]) -> str:
    """Runs a rank on each core, and leaves any trace in the folder `spool`."""
    shutil.rmtree("spool", ignore_errors=True)
    pin = f'cores=({" ".join(map(str, cores))}); exec taskset -c ${{cores[$PMIX_RANK]}} "$@"'
    ranks = [*LAUNCHER, "-n", str(len(cores)), "bash", "-c", pin, "bash"]
    if tracer == EZTRACE:
        ranks += ["eztrace", "-t", "openmpi", "-o", "spool"]
    elif tracer != UNTRACED:
        ranks = [tracer, "record", "--name", "t", "--offline", "--spool", "spool", "--", *ranks]
    return run(["taskset", "-c", ",".join(map(str, cores)), *ranks, *program])


def imported(ripplecast: str) -> dict[str, Any]:
    """The trace of the last recording, which must be whole."""
    trace: dict[str, Any] = json.loads(
        run([ripplecast, "--json", "import", "spool", "--name", "t"])
    )
    run([ripplecast, "delete", "t"])
    assert trace["health"]["unmatched"] == 0, trace["health"]
    return trace


def reported_s(trace: dict[str, Any]) -> float:
    """What its health report says that recording cost a rank, or 0 if that is under 2%."""
    texts = [it["text"] for it in trace["health"]["findings"] if it["name"] == "recording_cost"]
    return sum(number(r"([\d.]+)% of", text) for text in texts) / 100 * int(trace["total_ns"]) / 1e9


def alternate(
    tracers: list[str], rounds: int, cores: list[int], program: list[str]
) -> dict[str, list[str]]:
    outputs: dict[str, list[str]] = {tracer: [] for tracer in [UNTRACED, *tracers]}
    for turn in range(rounds):
        for tracer in list(outputs)[:: -1 if turn % 2 else 1]:
            outputs[tracer].append(launch(tracer, cores, program))
    return outputs


def spread(values: list[float]) -> str:
    return f"{median(values):.1f} ({min(values):.1f} to {max(values):.1f})"


def row(*cells: str) -> None:
    print(f"| {' | '.join(cells)} |", flush=True)


def calls(tracers: list[str], rounds: int, core: int) -> None:
    run(["mpicc.openmpi", "-O2", "-w", "-pthread", str(HERE / "calls.c"), "-o", "calls"])
    for shape, name in SHAPES.items():
        outputs = alternate(tracers, rounds, [core], ["./calls", shape]).values()
        plain, *traced = ([number(r"([\d.]+) ns", text) for text in own] for own in outputs)
        added = (spread([ns - median(plain) for ns in own]) for own in traced)
        row(f"{name}, ns a call", spread(plain), *added)
        least, *best = (min(number(r"([\d.]+) in", text) for text in own) for own in outputs)
        row("In the best window", f"{least:.1f}", *(f"{ns - least:.1f}" for ns in best))
        launch(tracers[0], [core], ["./calls", shape])
        row("By the health report", "", f"{reported_s(imported(tracers[0])) * 1e9 / CALLS:.1f}")


def solver(tracers: list[str], rounds: int, cores: list[int], seconds: float) -> None:
    sources = ["-I/usr/include/hypre", str(HERE / "multigrid.c")]
    run(["mpicc.openmpi", "-O2", *sources, "-o", "multigrid", "-lHYPRE"])

    def record(side: int, solves: int) -> tuple[float, dict[str, Any]]:
        """A rank's events in one solve, and the trace of so many."""
        traces = []
        for count in 0, solves:
            launch(tracers[0], cores, ["./multigrid", str(side), str(count)])
            traces.append(imported(tracers[0]))
        return (traces[1]["events"] - traces[0]["events"]) / solves / len(cores), traces[1]

    def solve_s(side: int) -> float:
        plain = (launch(UNTRACED, cores, ["./multigrid", str(side), "100"]) for _ in range(2))
        return min(map(loop_s, plain)) / 100

    usual_count, _ = record(40, 100)
    for rate in EVENT_RATES:
        side = 40
        for _ in range(3):
            side = max(4, round(side * (usual_count / solve_s(side) / rate) ** 0.5))
        solves = round(seconds / solve_s(side))
        count, trace = record(side, solves)
        program = ["./multigrid", str(side), str(solves)]
        outputs = alternate(tracers, rounds, cores, program)
        texts = [text for own in outputs.values() for text in own]
        assert len({re.findall(r"residual (\S+)", text)[0] for text in texts}) == 1, texts
        plain, *traced = ([loop_s(text) for text in own] for own in outputs.values())
        added = (spread([100 * (took / median(plain) - 1) for took in own]) for own in traced)
        reached = round(count * solves / median(plain), -3)
        name = f"hypre, {len(cores)} ranks, {reached:,.0f} events a second a rank"
        row(name, f"{spread([1e3 * took for took in plain])} ms", *(f"{it} %" for it in added))
        in_turns = alternate(tracers[:-1], rounds, cores, [*program, str(TURNS)]).values()
        lost = (
            [100 * (loop_s(it) / number(r"([\d.]+) s unseen", it) - 1) for it in own]
            for own in in_turns
        )
        row("In turns within a run", *(f"{spread(own)} %" for own in lost))
        cost_s = reported_s(trace)
        row(
            "By the health report",
            "",
            f"{100 * cost_s / median(plain):.1f} %" if cost_s else "silent",
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("ripplecast", nargs="+", type=Path)
    parser.add_argument("--ranks", type=int, default=8)
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--seconds", type=float, default=3, help="of each run of the solver")
    parser.add_argument("--only", choices=["calls", "solver"])
    options = parser.parse_args()
    tracers = [*(str(path.resolve()) for path in options.ripplecast), EZTRACE]
    cores = sorted(os.sched_getaffinity(0))[-options.ranks :]
    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        os.environ |= {"RIPPLECAST_HOME": f"{folder}/home", "RIPPLECAST_URL": ""}
        os.environ["OPENBLAS_NUM_THREADS"] = "1"
        row("Work", "Untraced", *(f"Added by {Path(tracer).name}" for tracer in tracers))
        row(*["---"] * (2 + len(tracers)))
        if options.only != "solver":
            calls(tracers, options.rounds, cores[-1])
        if options.only != "calls":
            solver(tracers, options.rounds, cores, options.seconds)


if __name__ == "__main__":
    main()
