#!/usr/bin/env python3
"""Counts what a trace costs a cluster of one-thread servers, from its seal to its first answers.

Each stage has its CPU time and its bytes for one event, and both together at 40 ns a byte, which is
what a byte has cost on 300 machines. The stages of the build come from the servers' logs. `--logs`
sums up those of any cluster that ran with
RIPPLECAST_LOG=info,openraft=off,ripplecast_server::build=debug.
"""

from __future__ import annotations

import json
import re
import statistics
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from cluster import Cluster, arguments
from membership import Servers

LEVELS = "info,openraft=off,ripplecast_server::build=debug"
BYTE_NS = 40
HOUR_EVENTS, HOUR_SERVERS = 40.6e9, 295
STAGES = ("a survey", "slicing", "matching")
# For each part of a build and each counter, every server's total.
Totals = dict[str, dict[str, dict[Path, int]]]


@dataclass
class Cost:
    """By server."""

    cpu_ns: list[float]
    sent_bytes: list[float]

    @classmethod
    def so_far(cls, site: Servers) -> Cost:
        cpu_ns = [Cluster(site.binary, {}, [pid]).cpu_seconds() * 1e9 for pid in site.pids]
        return cls(cpu_ns, site.metric("peer_sent_bytes_total"))

    def __sub__(self, other: Cost) -> Cost:
        return Cost(
            [now - then for now, then in zip(self.cpu_ns, other.cpu_ns, strict=True)],
            [now - then for now, then in zip(self.sent_bytes, other.sent_bytes, strict=True)],
        )

    def row(self, name: str, events: int) -> str:
        both = [ns + BYTE_NS * sent for ns, sent in zip(self.cpu_ns, self.sent_bytes, strict=True)]
        cpu_ns, sent = sum(self.cpu_ns) / events, sum(self.sent_bytes) / events
        busiest = max(both) * len(both) / max(sum(both), 1)
        hour_s = sum(both) / events * HOUR_EVENTS / HOUR_SERVERS / 1e9
        figures = f"{cpu_ns:8.0f}{sent:8.2f}{sum(both) / events:8.0f}{busiest:9.2f}{hour_s:11.0f}"
        return f"  {name:<24}{figures}"


def logged(folder: Path) -> Totals:
    totals: Totals = defaultdict(lambda: defaultdict(dict))
    parts = r"(cost of .*?:(?= )|done \w+ing|a window is matched|a task has ended)(.*)"
    for log in folder.rglob("*.log"):
        for part, rest in re.findall(parts, log.read_text(errors="replace")):
            for name, count in [("times", "1"), *re.findall(r'(\w+_\w+)(?:=|":)(\d+)', rest)]:
                totals[part][name][log] = totals[part][name].get(log, 0) + int(count)
    return totals


def stage_cost(totals: Totals, stage: str, logs: list[Path]) -> Cost:
    def column(name: str) -> list[float]:
        return [totals[f"cost of {stage}:"][name].get(log, 0) for log in logs]

    cpu_ms = zip(column("user_ms"), column("kernel_ms"), strict=True)
    return Cost([(user + kernel) * 1e6 for user, kernel in cpu_ms], column("sent_bytes"))


def serial_chain(totals: Totals) -> str:
    """What the leader works out while all others wait, and how often it sets them to work."""
    own = (columns for part, columns in totals.items() if "::" in part)
    alone_s = sum(sum(columns["wall_ms"].values()) for columns in own) / 1e3
    collecting_s = max(totals["cost of collecting surveys:"]["wall_ms"].values(), default=0) / 1e3
    stages = sum(totals["cost of leading a stage:"]["times"].values())
    return f"{stages} stages, {collecting_s:.2f} s to collect surveys, {alone_s:.2f} s to plan"


def is_sealed(site: Servers) -> bool:
    try:
        return bool(json.loads(site.get(0, "/v1/traces/t"))["state"] != "uploading")
    except OSError:
        return False


def measure(site: Servers, command: str) -> None:
    with ThreadPoolExecutor(1) as pool:
        upload = pool.submit(site.call, f"{command} --name t")
        sealed = Cost.so_far(site)
        while not upload.done() and not is_sealed(site):
            time.sleep(0.02)
            sealed = Cost.so_far(site)
        began = time.perf_counter()
        site.take_peak_mib()
        upload.result()
    trace = site.call("traces t").reply
    ready, events = Cost.so_far(site), trace["events"]
    site.call("why t --step 1")
    answered, why_s = Cost.so_far(site), time.perf_counter() - began
    digest = site.call("run t --slow-compute by=10%").reply["digest"]
    predicted, run_s = Cost.so_far(site), time.perf_counter() - began

    totals = logged(Path(site.folder))
    logs = [Path(site.folder, f"{index}.log") for index in range(len(site.pids))]
    rows, rest = [], ready - sealed
    for stage in STAGES:
        rows.append((stage, stage_cost(totals, stage, logs)))
        rest -= rows[-1][1]
    rows += [("the plan, the first run", rest), ("the first why", answered - ready)]
    rows += [("seal to why", answered - sealed), ("seal to a what-if", predicted - sealed)]
    print(f"{command}: {events / 1e6:.1f} M events, digest {digest[:8]}")
    print(f"  {'for each event':<24}  CPU ns   bytes    both  busiest  an hour, s (predicted)")
    print(*(cost.row(name, events) for name, cost in rows), sep="\n")
    print(f"  serial: {serial_chain(totals)}")
    print(f"  here: {why_s:.1f} s to why, {run_s:.1f} s to a what-if,", end=" ")
    print(f"{site.take_peak_mib()} MiB at most", flush=True)


def explain(folder: Path) -> None:
    """Prints the median and the largest server's totals for each part of the logged builds."""
    for part, columns in logged(folder).items():
        cells = (
            f"{name}={statistics.median_low(own.values())}/{max(own.values())}"
            for name, own in columns.items()
        )
        print(f"  {part} servers={len(columns['times'])}", *cells, flush=True)


def main() -> None:
    parser = arguments(__doc__)
    parser.add_argument("--servers", type=int, default=8)
    parser.add_argument("--pattern", default="ocean")
    parser.add_argument("--steps", type=int, default=100)
    parser.add_argument("--trace", type=Path, help="import this in place of a generated one")
    parser.add_argument("--memory", default="3GiB", help="of each server")
    parser.add_argument("--first-port", type=int, default=Servers.first_port)
    parser.add_argument("--logs", type=Path, help="only sum up the logs under this folder")
    options = parser.parse_args()
    if options.logs:
        return explain(options.logs)
    size = f"--ranks {options.ranks} --steps {options.steps} --seed {options.seed}"
    command = f"import {options.trace}" if options.trace else f"generate {options.pattern} {size}"
    for _ in range(options.repeats):
        with tempfile.TemporaryDirectory(dir=options.dir) as folder:
            site = Servers(options.binary, folder)
            site.memory, site.first_port = options.memory, options.first_port
            site.environment.update(RIPPLECAST_LOG=LEVELS)
            try:
                site.grow(options.servers)
                site.wait_until_whole()
                measure(site, command)
            finally:
                for process in site.processes:
                    process.kill()
                    process.wait()


if __name__ == "__main__":
    main()
