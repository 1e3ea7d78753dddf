#!/usr/bin/env python3
"""Times this build against another binary, alternately, on the speed targets of runs.

Times are medians, from submit to answer. Each scenario must give one digest on any partitions, and
about the same step time in both binaries, whose noise is drawn differently. Model costs are held to
the recording instead, since another release's model is no truth. The table comes last.
"""

from __future__ import annotations

import argparse
import random
import shutil
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

from cluster import (
    CORES,
    Cluster,
    Timed,
    arguments,
    cluster_in,
    embedded,
    embedded_once,
    meanwhile,
    median,
)
from measure import JITTER, STEP_EVENTS, Trace
from questions import time_questions
from shapes import table

HALOS = "--slow-comm region=halo,by=20%"
SLOW_RANK = "--slow-compute rank=7,by=10%"
NODE_0 = "--jitter node=0,share=2%"
MODEL = "--costs model"
PERIODIC = "--jitter period=50ms,detour=1ms"
# How far the binaries' mean steps may differ: by one node's few draws, by many, and with no noise.
DIFFERENCES = {"--jitter node": 0.3, "--jitter": 0.05, "": 0.001}


def figure(value: float) -> str:
    return f" {value:6.0f}" if value >= 100 else f" {value:6.3g}"


@dataclass
class Row:
    name: str
    # This build's figure first.
    figures: list[float]
    unit: str
    note: str = ""

    def __str__(self) -> str:
        own, other = self.figures[0], self.figures[1:]
        against = "".join(f"{figure(it)}{it / own:6.1f}x" for it in other)
        return f"{self.name:<18}{figure(own)}{against} {self.unit} {self.note}".rstrip()


@dataclass
class Median(Timed):
    """The middle one of several repeats."""

    # The seconds of the fastest and the slowest.
    scatter: str


def middle_of(calls: list[Timed]) -> Median:
    seconds = sorted(call.seconds for call in calls)
    return Median(**vars(median(calls)), scatter=f"{seconds[0]:.3g}-{seconds[-1]:.3g}")


def stored_bytes(home: str, pattern: str = "*") -> int:
    total = 0
    for path in Path(home).rglob(pattern):
        with suppress(FileNotFoundError):
            total += path.stat().st_blocks * 512
    return total


def make_watching_disk(site: Cluster, home: str, command: str) -> tuple[Timed, float, float]:
    """Also gives the bytes an event of all but the trace's own data, afterwards and at the peak."""
    totals = []

    def look() -> None:
        # A folder may go while it is listed.
        with suppress(FileNotFoundError):
            totals.append(stored_bytes(home))
        time.sleep(0.05)

    with meanwhile(look):
        made = site.call(command)
    derived, total = stored_bytes(home, "*.cache"), stored_bytes(home)
    peak = max(*totals, total) - (total - derived)
    return made, derived / made.reply["events"], peak / made.reply["events"]


def check(holds: bool, failure: str) -> None:
    if not holds:
        raise SystemExit(failure)


class Targets:
    """Each public method measures one group of targets."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.binaries: list[Path] = [options.binary, *filter(None, [options.against])]
        self.node = f"--jitter node={min(417, options.ranks // 64)},share=2%"
        self.rows: list[Row] = []
        self.failures: list[str] = []
        # How each binary made the last trace for one core.
        self.made: list[Timed] = []

    def _add(self, name: str, figures: list[float], unit: str = "s", note: str = "") -> None:
        self.rows.append(Row(name, figures, unit, note))
        print(self.rows[-1], flush=True)

    def _build(self, name: str, made: list[Timed]) -> None:
        cost = [it.server_cpu_seconds / it.reply["events"] * 1e9 for it in made]
        self._add(name, cost, "ns/event", f"of {made[0].reply['events'] / 1e6:.4g} M")

    def _trace(self, pattern: str, share: float, stall: bool = False) -> Trace:
        steps = share * self.options.events / self.options.ranks / STEP_EVENTS[pattern]
        return Trace(pattern, self.options.ranks, max(round(steps), 1), self.options.seed, stall)

    @contextmanager
    def _folders(self) -> Iterator[list[str]]:
        with tempfile.TemporaryDirectory(dir=self.options.dir) as folder:
            yield [f"{folder}/{number}" for number, _ in enumerate(self.binaries)]

    @contextmanager
    def _servers(self, homes: list[str], core: int | None = None) -> Iterator[list[Cluster]]:
        with ExitStack() as stack:
            pairs = zip(self.binaries, homes, strict=True)
            yield [stack.enter_context(embedded(binary, home, core)) for binary, home in pairs]

    @contextmanager
    def _one_core(self, *commands: str) -> Iterator[list[Cluster]]:
        """Servers on one core, with traces that were made on all."""
        with self._folders() as homes:
            with self._servers(homes) as sites:
                for command in commands:
                    self.made = [site.call(command) for site in sites]
            with self._servers(homes, CORES[-1]) as sites:
                yield sites

    def _alternate(self, sites: list[Cluster], call: Callable[[Cluster], Timed]) -> list[Median]:
        rounds = [[call(site) for site in sites] for _ in range(self.options.repeats)]
        for own in zip(*rounds, strict=True):
            check(len({it.reply.get("digest") for it in own}) == 1, "repeats gave other digests")
        return [middle_of(list(own)) for own in zip(*rounds, strict=True)]

    def _runs(self, sites: list[Cluster], scenario: str, how: str = "") -> list[Median]:
        runs = self._alternate(sites, lambda site: site.call(f"run {scenario} {how} --fresh"))
        dense = sites[0].call(f"run {scenario} --partitions 2").reply
        check(dense["digest"] == runs[0].reply["digest"], f"{scenario}: digests differ")
        steps = [run.reply["step_times"]["mean_ns"] for run in runs]
        if MODEL in scenario:
            anchored = sites[0].call(f"run {scenario.replace(MODEL, '')}").reply
            steps = [steps[0], anchored["step_times"]["mean_ns"]]
        limit = next(share for flag, share in DIFFERENCES.items() if flag in scenario)
        if max(steps) > min(steps) * (1 + limit):
            self.failures.append(f"FAILED {scenario}: mean steps of {steps} ns")
        return runs

    def _rate(self, sites: list[Cluster], name: str, scenario: str, how: str = "") -> Timed:
        runs = self._runs(sites, scenario, how)
        rate = runs[0].reply["events"] / runs[0].seconds / 1e6
        note = f"{rate:.0f} M/s; {' '.join(run.scatter for run in runs)}"
        self._add(name, [run.seconds for run in runs], note=note)
        return runs[0]

    def _model(self, sites: list[Cluster], name: str, trace: str) -> None:
        """Also checks the model without noise, by the median step, since the mean is fitted."""
        self._rate(sites, name, f"{trace} {JITTER} {MODEL}")
        against = sites[0].call(f"run {trace} {MODEL}").reply["against_recording"]
        for kind in "mean", "median":
            error = against[f"{kind}_step"]["change_percent"]
            verdict = f"{name}: the {kind} step is {error:+.2f}% off the recording"
            print(verdict, flush=True)
            if abs(error) > 100 * DIFFERENCES["--jitter"]:
                self.failures.append(f"FAILED {verdict}")

    def _local(self, sites: list[Cluster], trace: Trace, dense: Timed) -> None:
        for name, scenario in ("node", self.node), ("rank", SLOW_RANK):
            runs = self._runs(sites, f"{trace.name} {scenario}")
            share = runs[0].reply["effort"]["tile_bytes"] / dense.reply["effort"]["tile_bytes"]
            cpu = [run.server_cpu_seconds for run in runs]
            self._add(f"{trace.pattern} {name}", cpu, "CPU s", f"{share:.1%} of dense reads")

    def ocean(self) -> None:
        """One core: changes everywhere, and on one node."""
        trace = self._trace("ocean", 0.2)
        with self._one_core(trace.command()) as sites:
            plain = self._rate(sites, "ocean jitter", f"{trace.name} {JITTER}")
            self._rate(sites, "ocean halos", f"{trace.name} {HALOS}")
            self._local(sites, trace, plain)

    def extras(self) -> None:
        """One core: other noise, and `tolerance`, against a plain run."""
        trace = self._trace("ocean", 0.1)
        with self._one_core(trace.command()) as sites, tempfile.NamedTemporaryFile("w") as file:
            draw = random.Random(self.options.seed)
            for cell in range(1000):
                print(f"{cell * 5000 + draw.randrange(4000)}us,{draw.randint(1, 200)}us", file=file)
            file.flush()
            plain = self._runs(sites, f"{trace.name} {JITTER}")[0].seconds
            shares = iter(range(100, 1000))

            def search(site: Cluster) -> Timed:
                # Each share is new, so that no try finds its run published.
                share = next(shares) / 100
                found = site.call(f"tolerance {trace.name} --slowdown {share}%")
                low, high = found.reply["tolerated_latency_ns"], found.reply["limit_ns"]
                change = {
                    point["added_latency_ns"]: point["mean_step"]["change_percent"]
                    for point in found.reply["points"]
                }
                is_right = change[low] <= share < change[high] and high <= low * 1.02 + 1
                check(is_right, f"tolerance gave {low} to {high} ns")
                return found

            for name, calls in [
                ("periodic noise", self._runs(sites, f"{trace.name} {PERIODIC}")),
                ("measured noise", self._runs(sites, f"{trace.name} --jitter file={file.name}")),
                ("tolerance", self._alternate(sites, search)),
            ]:
                note = f"{calls[0].seconds / plain:.1f} plain runs"
                self._add(name, [call.seconds for call in calls], note=note)

    def patterns(self) -> None:
        """One core: the other patterns, and a wave that covers everyone."""
        for pattern in "solver", "split", "coupled", "hotspot":
            trace = self._trace(pattern, 0.1)
            with self._one_core(trace.command()) as sites:
                self._build(f"{pattern} build", self.made)
                plain = self._rate(sites, f"{pattern} jitter", f"{trace.name} {JITTER}")
                if pattern == "solver":
                    self._local(sites, trace, plain)
                elif pattern == "split":
                    wave = f"{trace.name} --slow-compute rank=7,by=400%"
                    own, dense = (
                        self._runs(sites[:1], wave, it)[0] for it in ("", "--partitions 1")
                    )
                    self._add("wide wave", [own.seconds / dense.seconds], "dense runs")

    def imported(self) -> None:
        """One core: the traces given with --trace."""
        for path in self.options.trace:
            self._imported(path)

    def irregular(self) -> None:
        """One core: a job with fresh wiring in every step."""
        with self._folders() as (folder, *_):
            self._imported(table("irregular", 20, self.options.seed, Path(folder).parent)[0])

    def _imported(self, path: Path) -> None:
        name = path.stem.split("-")[0][:10]
        with self._one_core(f"import {path} --name t") as sites:
            self._build(f"{name} build", self.made)
            self._rate(sites, name, f"t {JITTER}")
            self._rate(sites, f"{name} ordered", f"t {JITTER}", "--protocol ordered")
            self._model(sites, f"{name} model", "t")

    def protocols(self) -> None:
        """One core: going by timestamp."""
        trace = self._trace("ocean", 0.02)
        with self._one_core(trace.command()) as sites:
            self._rate(sites, "ordered", f"{trace.name} {JITTER}", "--protocol ordered")
            self._model(sites, "model costs", trace.name)

    def build(self) -> None:
        """One core: a build, without the cost of sharing cores and caches among threads."""
        command = self._trace("ocean", 0.2).command()
        with self._folders() as homes, self._servers(homes, CORES[-1]) as sites:
            self._build("one-core build", [site.call(command) for site in sites])

    def machine(self) -> None:
        """All cores: a build, a run, and independent one-core runs."""
        trace = self._trace("ocean", 1, stall=True)
        with self._folders() as homes:
            with self._servers(homes) as sites:
                pairs = zip(sites, homes, strict=False)
                watched = [make_watching_disk(*pair, trace.command()) for pair in pairs]
                made, sizes, peaks = map(list, zip(*watched, strict=True))
                events = made[0].reply["events"]
                self._build("build", made)
                self._add("build memory", [site.take_peak_mib() for site in sites], "MiB")
                self._add("derived data", sizes, "B/event")
                self._add("at the peak", peaks, "B/event")
            with self._servers(homes) as sites:
                whole = self._rate(sites, "all cores", f"{trace.name} {JITTER}")
                self._add("run memory", [site.take_peak_mib() for site in sites], "MiB")
                self._rate(sites, "all cores periodic", f"{trace.name} {PERIODIC}")
        apart = self._independent(self._trace("ocean", 0.1))
        share = 100 * events / whole.seconds / apart
        self._add("of independent", [share], "%", f"{apart / 1e6:.0f} M/s")

    def cold(self) -> None:
        """All cores: each command with a server of its own, against a whole run's CPU time."""
        trace = self._trace("ocean", 1, stall=True)
        rank, step = trace.origin
        with self._folders() as homes:
            sites = [embedded_once(*pair) for pair in zip(self.binaries, homes, strict=True)]
            for site in sites:
                site.call(trace.command())
            runs = self._runs(sites, f"{trace.name} {JITTER}")
            # The server is part of the command's process here.
            whole = [run.client_cpu_seconds for run in runs]
            self._add("cold run", [run.seconds for run in runs])
            self._add("cold run", whole, "CPU s")
            # Answers are kept, so each question is asked once.
            for kind in "why", "stalls", "waits", "diagnose":
                flags = f"--step {step}" * (kind == "why")
                calls = [site.call(f"{kind} {trace.name} {flags}") for site in sites]
                if kind == "why":
                    origins = {call.reply["origin"]["rank"] for call in calls}
                    check(origins == {rank}, "`why` missed the planted stall")
                cpu = [call.client_cpu_seconds for call in calls]
                self._add(f"cold {kind}", [call.seconds for call in calls])
                self._add(f"cold {kind}", cpu, "CPU s", f"{cpu[0] / whole[0]:.1f} runs")

    def _questions(self, home: str, trace: str, label: str, rounds: int) -> None:
        """To the recording, a run with jitter everywhere, and one with jitter on one node."""
        site = embedded_once(self.options.binary, home)
        runs = [site.call(f"run {trace} {it}").reply["run"] for it in (JITTER, NODE_0)]
        asked = time_questions(site.binary, home, [trace, *runs], rounds, self.options.seed)
        for kind, seconds in asked:
            p99, middle = seconds[-1 - len(seconds) // 100], seconds[len(seconds) // 2]
            note = f"p99 of {len(seconds)}; median {middle:.2f}, worst {seconds[-1]:.2f}"
            self._add(f"{label}{kind}", [p99], note=note)

    def questions(self) -> None:
        """All cores, and this build alone: questions from cold."""
        trace = self._trace("ocean", 1, stall=True)
        rank, step = trace.origin
        with self._folders() as (home, *_):
            site = embedded_once(self.options.binary, home)
            site.call(trace.command())
            why = site.call(f"why {trace.name} --step {step}")
            check(why.reply["origin"]["rank"] == rank, "`why` missed the planted stall")
            self._add("why the stall", [why.seconds])
            self._questions(home, trace.name, "", self.options.rounds)
            for path in self.options.trace:
                name = site.call(f"import {path} --name {path.stem}").reply["name"]
                self._questions(home, name, f"{name[:5]} ", self.options.rounds // 2)

    def _independent(self, trace: Trace) -> float:
        """The events a second of one-core runs on every core at once."""
        binary, command = self.options.binary, f"run {trace.name} {JITTER} --fresh"
        with self._folders() as (home, *_), ExitStack() as stack:
            with embedded(binary, home) as site:
                site.call(trace.command())
            copies = {core: shutil.copytree(home, f"{home}-{core}") for core in CORES}
            sites = [stack.enter_context(embedded(binary, copies[core], core)) for core in CORES]
            with ThreadPoolExecutor(len(sites)) as pool:
                rounds = [
                    list(pool.map(lambda copy: copy.call(command), sites))
                    for _ in range(self.options.repeats)
                ]
        rates = sorted(sum(run.reply["events"] / run.seconds for run in own) for own in rounds)
        return float(rates[len(rates) // 2])

    def network(self) -> None:
        """`split` with no cuts on eight one-thread servers, with and without 1 ms a round trip."""
        trace = Trace("split", self.options.ranks, 2, self.options.seed)
        with self._folders() as folders:
            for delay_us, name in (0, "8 servers"), (500, "8 servers, +1 ms"):
                with ExitStack() as stack:
                    sites = [
                        stack.enter_context(cluster_in(folder, binary, 8, 1, delay_us))
                        for folder, binary in zip(folders, self.binaries, strict=True)
                    ]
                    for site in sites if delay_us == 0 else []:
                        site.call(trace.command())
                    self._rate(sites, name, f"{trace.name} {JITTER}")
        with self._one_core(trace.command()) as sites:
            self._rate(sites, "1 server", f"{trace.name} {JITTER}")

    def cliffs(self) -> None:
        """One core: 64 ranks with ten times the steps."""
        traces = [Trace("ring", 64, steps, self.options.seed) for steps in (4000, 40000)]
        with self._one_core(*(trace.command() for trace in traces)) as sites:
            runs = [self._runs(sites, f"{trace.name} {JITTER}") for trace in traces]
            waits = [[site.call(f"waits {trace.name}") for site in sites] for trace in traces]
        for name, (short, long) in ("run", runs), ("waits", waits):
            growth = [b.seconds / a.seconds for a, b in zip(short, long, strict=True)]
            self._add(f"10x steps: {name}", growth, "times")


def main() -> None:
    names = [name for name in vars(Targets) if not name.startswith("_")]
    parser = arguments(__doc__)
    parser.add_argument("groups", nargs="*", default=names, help=", ".join(names))
    parser.add_argument("--against", type=Path, help="the binary to compare with")
    parser.add_argument("--events", type=float, default=1e9, help="in the longest trace")
    parser.add_argument("--trace", type=Path, action="append", default=[], help="one to import")
    parser.add_argument("--rounds", type=int, default=36, help="of six cold questions each")
    options = parser.parse_args()
    if unknown := set(options.groups) - set(names):
        parser.error(f"there is no group {unknown.pop()}")

    targets = Targets(options)
    failures = targets.failures
    for name in options.groups:
        try:
            getattr(targets, name)()
        except SystemExit as failure:
            failures.append(f"FAILED {name}: {failure}")
    print(
        f"\n{f'seed {options.seed}':<18}   this  other   gain", *targets.rows, *failures, sep="\n"
    )
    sys.exit(bool(failures))


if __name__ == "__main__":
    main()
