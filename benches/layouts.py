#!/usr/bin/env python3
"""Measures one build on arrangements of servers, all or the named ones.

A run's line has each repeat's seconds from submit to answer, and for the median one: events a
second; the servers' CPU time; the partitions' seconds of work, reading, waiting for a peer and
waiting for a core; partitions and servers; lone nulls for each message between partitions; the
share of the events that was simulated; and the peak memory of any one server.
"""

from __future__ import annotations

import argparse
import shutil
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from cluster import (
    CORES,
    Cluster,
    arguments,
    cluster,
    cluster_in,
    embedded,
    meanwhile,
    quarter_speed,
)
from measure import JITTER, STEP_EVENTS, Bench, Trace

ORDERED = "--protocol ordered"
MODEL = f"{JITTER} --costs model"
SWEEP = f"{JITTER} --sweep jitter.share=0.5%,1%,1.5%,2%,2.5%,3%,3.5%,4%"


class Layouts(Bench):
    """Each public method measures one arrangement of servers."""

    def __init__(self, options: argparse.Namespace) -> None:
        super().__init__(options.repeats)
        self.options = options
        self.ocean = self._trace("ocean", stall=True)
        self.short = self._trace("ocean", 0.1, stall=True)
        self.tiny = self._trace("ocean", 0.025, stall=True)

    def _trace(self, pattern: str, share: float = 1, stall: bool = False) -> Trace:
        ranks = self.options.ranks
        steps = round(share * self.options.events / ranks / STEP_EVENTS[pattern])
        return Trace(pattern, ranks, max(steps, 2), self.options.seed, stall)

    def _home(self) -> tempfile.TemporaryDirectory[str]:
        return tempfile.TemporaryDirectory(dir=self.options.dir)

    def _patterns(self, site: Cluster) -> None:
        for pattern in self.options.pattern or STEP_EVENTS:
            trace = self._trace(pattern, 0.25)
            self.generate(site, trace)
            self.run(site, trace)
            site.call(f"delete {trace.name}")

    def _protocols(self, site: Cluster) -> None:
        self.generate(site, self.tiny)
        for scenario in JITTER, MODEL:
            self.run(site, self.tiny, scenario)
            self.run(site, self.tiny, scenario, ORDERED)

    def _queries(self, site: Cluster) -> None:
        self.queries(site, self.ocean, "alone", self.options.queries)
        with meanwhile(lambda: site.call(f"run {self.ocean.name} {JITTER} --fresh")):
            self.queries(site, self.ocean, "during runs", self.options.queries)

    def _delayed(self, folder: str, trace: Trace) -> None:
        with cluster_in(folder, self.options.binary, 32, threads=1, delay_us=500) as site:
            self.run(site, trace, label="1 ms more a round trip")

    def core(self) -> None:
        """One server on one core, and then a copy of it on every core at once."""
        with self._home() as folder, ExitStack() as copies:
            with embedded(self.options.binary, f"{folder}/one", CORES[-1]) as site:
                self._protocols(site)
            homes = {core: shutil.copytree(f"{folder}/one", f"{folder}/{core}") for core in CORES}
            sites = [
                copies.enter_context(embedded(self.options.binary, homes[c], c)) for c in CORES
            ]
            command = f"run {self.tiny.name} {JITTER} --fresh"
            with ThreadPoolExecutor(len(sites)) as pool:
                for _ in range(self.repeats):
                    runs = list(pool.map(lambda copy: copy.call(command), sites))
                    rate = sum(run.reply["events"] / run.seconds for run in runs)
                    print(f"  {len(runs)} independent runs: {rate / 1e6:.1f} M/s in all")

    def machine(self) -> None:
        """One server on all cores."""
        with self._home() as home, embedded(self.options.binary, home) as site:
            self.generate(site, self.short)
            for scenario in JITTER, f"{JITTER} --seeds 8", SWEEP:
                self.run(site, self.short, scenario)
            self.generate(site, self.ocean)
            self.run(site, self.ocean)
            self.run(site, self.ocean, f"--delay rank=7,step={self.ocean.steps // 2},for=300ms")

    def processes(self) -> None:
        """32 servers of one thread."""
        with self._home() as folder:
            with cluster_in(folder, self.options.binary, 32, threads=1) as site:
                self._protocols(site)
                self.generate(site, self.short)
                self.run(site, self.short)
                self.generate(site, self.ocean)
                self.run(site, self.ocean)
                with quarter_speed(site.pids[17]):
                    self.run(site, self.ocean, label="one server at a quarter speed")
                self._queries(site)
            self._delayed(folder, self.ocean)

    def solver(self) -> None:
        """32 servers of one thread, on the pattern with the most rounds."""
        trace = self._trace("solver")
        with self._home() as folder:
            with cluster_in(folder, self.options.binary, 32, threads=1) as site:
                self.generate(site, trace)
                self.run(site, trace)
            self._delayed(folder, trace)

    def patterns(self) -> None:
        """32 servers of one thread, on each pattern."""
        with cluster(self.options, 32, threads=1) as site:
            self._patterns(site)

    def machine_patterns(self) -> None:
        """One server on all cores, on each pattern."""
        with self._home() as home, embedded(self.options.binary, home) as site:
            self._patterns(site)

    def eight(self) -> None:
        """8 servers of one thread."""
        with cluster(self.options, 8, threads=1) as site:
            self._protocols(site)

    def imports(self) -> None:
        """A real OTF2 archive, embedded."""
        archive = self.options.otf2
        if archive is None:
            print("skipped: give --otf2")
            return
        for _ in range(self.repeats):
            with self._home() as home:
                alone = Cluster(self.options.binary, {"RIPPLECAST_HOME": home}, [])
                made = alone.call(f"import {archive} --name t")
                why = alone.call(f"why t --step {made.reply['last_step']}")
                print(f"import {made.seconds:.2f} s, why {why.seconds:.2f} s")
        with self._home() as home, embedded(self.options.binary, home) as site:
            site.environment["RAYON_NUM_THREADS"] = "1"
            for number in range(self.repeats):
                self.load(site, f"t{number}", f"import {archive} --name t{number}")


def main() -> None:
    names = [name for name in vars(Layouts) if not name.startswith("_")]
    parser = arguments(__doc__)
    parser.add_argument("layouts", nargs="*", default=names, help=", ".join(names))
    parser.add_argument("--events", type=float, default=2e9, help="in the longest traces")
    parser.add_argument("--pattern", action="append", choices=STEP_EVENTS, help="default: all")
    parser.add_argument("--queries", type=int, default=100, help="of each kind")
    parser.add_argument("--otf2", type=Path, help="a real trace to import")
    options = parser.parse_args()
    if unknown := set(options.layouts) - set(names):
        parser.error(f"there is no layout {unknown.pop()}")

    layouts, failed = Layouts(options), False
    for name in options.layouts:
        layout = getattr(layouts, name)
        print(f"# {layout.__doc__} Seed {options.seed}.")
        try:
            layout()
        except SystemExit as failure:
            print(f"FAILED: {failure}")
            failed = True
    sys.exit(failed)


if __name__ == "__main__":
    main()
