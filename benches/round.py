#!/usr/bin/env python3
"""One round of docs/performance.md, for one binary. Give two binaries the same seeds, in turn.

Unlike `targets.py`, a round builds every trace anew, so that rounds also repeat the builds. Each
trace prints one line. Its mean step under jitter is there to be compared between the binaries.
"""

from __future__ import annotations

import shutil
import sys
import tempfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path

from cluster import CORES, Cluster, Timed, arguments, embedded, embedded_once, median
from measure import JITTER, STEP_EVENTS, Trace
from shapes import table
from targets import HALOS, MODEL, NODE_0, PERIODIC, check, stored_bytes

SLOWER = {"ordered": f"{JITTER} --protocol ordered", "model": f"{JITTER} {MODEL}"}

parser = arguments(__doc__)
parser.add_argument("--events", type=float, default=1e9, help="in the longest trace")
parser.add_argument("--trace", type=Path, action="append", default=[], help="one to import")
parser.add_argument("--tables", type=Path, required=True, help="keeps `irregular` between calls")
options = parser.parse_args()


def say(name: str, *figures: float) -> None:
    print(name, *(f"{it:.0f}" if it >= 1000 else f"{it:.3g}" for it in figures), end="; ")


def generated(pattern: str, share: float, stall: bool = False) -> Trace:
    steps = share * options.events / options.ranks / STEP_EVENTS[pattern]
    return Trace(pattern, options.ranks, max(round(steps), 1), options.seed, stall)


def build(site: Cluster, home: str, command: str) -> None:
    made = site.call(command)
    events = made.reply["events"]
    say("M", events / 1e6)
    say("build", events / made.server_cpu_seconds / 1e6, made.seconds)
    say("B", stored_bytes(home, "*.cache") / events)


def run(site: Cluster, scenario: str) -> Timed:
    """The middle run. Its digest must also come from other partitions, by the default protocol."""
    middle = median(site.runs(scenario, options.repeats))
    plain = scenario.replace("--protocol ordered", "")
    other = site.call(f"run {plain} --partitions 2 --fresh")
    check(other.reply["digest"] == middle.reply["digest"], f"{scenario}: digests differ")
    return middle


def one_core(command: str, name: str, others: dict[str, str], home: str) -> None:
    with embedded(options.binary, home) as site:
        build(site, home, command)
    with embedded(options.binary, home, CORES[-1]) as site:
        plain = run(site, f"{name} {JITTER}")
        say("run", plain.seconds, plain.reply["events"] / plain.seconds / 1e6)
        print(f"step {plain.reply['step_times']['mean_ns'] / 1e6:.4g}", end="; ")
        for label, scenario in others.items():
            timed = run(site, f"{name} {scenario}")
            say(label, timed.server_cpu_seconds if scenario == NODE_0 else timed.seconds)


def one_core_build(home: str) -> None:
    with embedded(options.binary, home, CORES[-1]) as site:
        build(site, home, generated("ocean", 0.05).command())


def all_cores(home: str) -> None:
    trace = generated("ocean", 1, stall=True)
    with embedded(options.binary, home) as site:
        build(site, home, trace.command())
        say("MiB", site.take_peak_mib())
    with embedded(options.binary, home) as site:
        whole = run(site, f"{trace.name} {JITTER}")
        say("run", whole.seconds, whole.reply["events"] / whole.seconds / 1e6)
        say("MiB", site.take_peak_mib())
        say("periodic", run(site, f"{trace.name} {PERIODIC}").seconds)
    cold(embedded_once(options.binary, home), trace)


def cold(site: Cluster, trace: Trace) -> None:
    """Seconds and CPU seconds. Answers are kept, so each question is asked once."""
    rank, step = trace.origin
    whole = run(site, f"{trace.name} {JITTER}")
    say("\n cold run", whole.seconds, whole.client_cpu_seconds)
    replies = {}
    for label, command in {
        "why": f"why {trace.name} --step {step}",
        "stalls": f"stalls {trace.name}",
        "waits": f"waits {trace.name}",
        "diagnose": f"diagnose {trace.name}",
        "what-if waits": f"waits {whole.reply['run']}",
    }.items():
        asked = site.call(command)
        say(label, asked.seconds, asked.client_cpu_seconds)
        replies[label] = asked.reply
    origins = [replies["why"], *replies["stalls"]["stalls"][:1]]
    check([it["origin"]["rank"] for it in origins] == [rank] * 2, "the planted stall was missed")
    check([rank] in (it["ranks"] for it in replies["diagnose"]["findings"]), "`diagnose` missed it")
    for label in "waits", "what-if waits":
        total = replies[label]["total"]["waiting_ns"]
        check(total == sum(it["waiting_ns"] for it in replies[label]["ranks"]), "waits differ")
    print(f"waiting {replies['waits']['total']['waiting_ns']}", end="")


def independent(folder: str) -> None:
    """M events a second of one-core runs on every core at once."""
    trace, home = generated("ocean", 0.1), f"{folder}/first"
    with embedded(options.binary, home) as site:
        site.call(trace.command())
        digest = site.call(f"run {trace.name} {JITTER}").reply["digest"]
    with ExitStack() as stack, ThreadPoolExecutor(len(CORES)) as pool:

        def start(core: int) -> Cluster:
            copy = shutil.copytree(home, f"{home}-{core}")
            return stack.enter_context(embedded(options.binary, copy, core))

        sites = list(pool.map(start, CORES))
        rates = []
        for _ in range(options.repeats):
            runs = list(pool.map(lambda it: it.call(f"run {trace.name} {JITTER} --fresh"), sites))
            check({it.reply["digest"] for it in runs} == {digest}, "digests differ")
            rates.append(sum(it.reply["events"] / it.seconds for it in runs) / 1e6)
    say("M/s", *sorted(rates))


def main() -> None:
    parts: dict[str, Callable[[str], None]] = {}
    for label, trace, others in [
        ("ocean", generated("ocean", 0.2), {"periodic": PERIODIC, "halos": HALOS, "node": NODE_0}),
        *((it, generated(it, 0.1), {}) for it in ("solver", "split", "coupled", "hotspot")),
        ("short ocean", generated("ocean", 0.02), SLOWER),
    ]:
        parts[label] = partial(one_core, trace.command(), trace.name, others)
    scale = max(round(options.events / 5e7), 1)
    irregular, _ = table("irregular", scale, options.seed, options.tables)
    parts["irregular"] = partial(one_core, f"import {irregular} --name t", "t", {})
    for path in options.trace:
        parts[path.name] = partial(one_core, f"import {path} --name t", "t", SLOWER)
    parts |= {"one-core": one_core_build, "all cores": all_cores, "independent": independent}

    print(f"seed {options.seed}")
    has_failed = False
    for label, part in parts.items():
        print(label, end=": ")
        with tempfile.TemporaryDirectory(dir=options.dir) as home:
            try:
                part(home)
            except SystemExit as failure:
                print(f"FAILED {str(failure)[:120]}", end="")
                has_failed = True
        print(flush=True)
    sys.exit(has_failed)


if __name__ == "__main__":
    main()
