#!/usr/bin/env python3
"""Times what-ifs of real traces, and the first `why` about each.

    real_traces.py 'mitgcm-12/traces.otf2 --step-region forward_step_' fd4.csv

Each trace is the arguments of an `import`. For each what-if it prints the medians of the run's
and the answer's milliseconds, with the servers' CPU milliseconds in brackets. The repeats must
agree, and the last word stands for the prediction, its range and the answer.
"""

from __future__ import annotations

import random
import statistics
import tempfile
from pathlib import Path

from cluster import Cluster, Timed, arguments, cluster, embedded
from main_job import fingerprint


def write_detours(path: Path, seed: int) -> None:
    """A second of noise as a tool measures it: a timer's ticks, and a few longer detours."""
    draw = random.Random(seed)
    lengths_us = (draw.choice([5] * 8 + [40, 600]) for _ in range(250))
    path.write_text("".join(f"{4000 * at}us,{us}us\n" for at, us in enumerate(lengths_us)))


def what_ifs(region: str, detours: Path) -> dict[str, str]:
    return {
        "calls": "--slow-comm by=20%",
        "rank": "--slow-compute rank=1,by=5%",
        "jitter": "--jitter share=2%",
        "one": "--jitter rank=1,share=2%",
        "region": f"--jitter share=2%,region={region}",
        "two": "--jitter share=2% --jitter share=1%,detour=100us",
        "node": "--jitter share=2%,shared=node",
        "file": f"--jitter file={detours}",
    }


def medians(calls: list[Timed]) -> str:
    seconds = statistics.median(call.seconds for call in calls)
    cpu_seconds = statistics.median(call.server_cpu_seconds for call in calls)
    return f"{1000 * seconds:.0f} ({1000 * cpu_seconds:.0f})"


def time_what_if(site: Cluster, command: str, step: int, repeats: int) -> str:
    runs, whys, outcomes = [], [], set()
    for _ in range(repeats):
        runs.append(site.call(f"run {command} --fresh"))
        whys.append(site.call(f"why {runs[-1].reply['run']} --step {step}"))
        outcomes.add(fingerprint({**whys[-1].reply, "variants": runs[-1].reply["variants"]}))
    if len(outcomes) != 1:
        raise SystemExit(f"the repeats of `run {command}` differ")
    return f"run {medians(runs)}, why {medians(whys)}, {outcomes.pop()}"


def main() -> None:
    parser = arguments(__doc__)
    parser.add_argument("traces", nargs="+")
    parser.add_argument("--servers", type=int, help="default: an embedded one, on all cores")
    parser.add_argument("--threads", type=int, help="for each of those; default: its share")
    parser.add_argument("--step", type=int, default=5, help="or else the last")
    parser.add_argument("--seeds", type=int, default=1, help="of each what-if with noise")
    parser.add_argument("--only", action="append", help="the name of a what-if to time")
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(dir=options.dir) as folder,
        cluster(options, options.servers, options.threads)
        if options.servers
        else embedded(options.binary, folder) as site,
    ):
        detours = Path(folder) / "detours.csv"
        write_detours(detours, options.seed)
        for at, trace in enumerate(options.traces):
            made = site.call(f"import {trace} --name t{at}")
            step = min(options.step, site.call(f"steps t{at}").reply["steps"][-1]["step"])
            first = site.call(f"why t{at} --step {step}")
            print(f"{trace}: import {medians([made])}, why {medians([first])}", flush=True)
            region = site.call(f"waits t{at}").reply["regions"][0]["region"]
            for name, flags in what_ifs(region, detours).items():
                if name in (options.only or [name]):
                    noise = f"--seed {options.seed} --seeds {options.seeds}"
                    command = f"t{at} {flags} {noise if '--jitter' in flags else ''}"
                    line = time_what_if(site, command, step, options.repeats)
                    print(f"  {name}: {line}", flush=True)


if __name__ == "__main__":
    main()
