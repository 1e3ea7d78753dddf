#!/usr/bin/env python3
"""Counts what one build costs a cluster of one-thread servers, from the seal to the first answer.

Peers are the other servers that one has connections to at the end, those of the upload included.
Each part's costs come from the servers' logs. `--logs` sums up those of any cluster that ran with
RIPPLECAST_LOG=info,openraft=off,ripplecast_server::build=debug.
"""

from __future__ import annotations

import os
import re
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import Cluster, arguments
from membership import Servers

LEVELS = "info,openraft=off,ripplecast_server::build=debug"
TICKS = os.sysconf("SC_CLK_TCK")


def usage(pids: list[int]) -> list[int]:
    """Page faults, and ticks in user code and in the kernel, over all servers."""
    rows = [Path(f"/proc/{pid}/stat").read_text().rsplit(")")[1].split() for pid in pids]
    return [sum(int(row[field]) for row in rows) for field in (7, 11, 12)]


def connections(pids: list[int]) -> tuple[int, int]:
    """The median server's peers, and the bytes that servers have sent to each other."""
    listing = subprocess.run(["ss", "-tnpiOH"], capture_output=True, text=True, check=True)
    ends = {}
    for line in listing.stdout.splitlines():
        owner, sent = re.search(r"pid=(\d+)", line), re.search(r"bytes_acked:(\d+)", line)
        if owner and int(owner[1]) in pids:
            ends[tuple(line.split()[3:5])] = (int(owner[1]), int(sent[1]) if sent else 0)
    peers, total = defaultdict(set), 0
    for (own, other), (pid, count) in ends.items():
        if (other, own) in ends:
            peers[pid].add(ends[other, own][0])
            total += count
    counts = sorted(map(len, peers.values())) or [0]
    return counts[len(counts) // 2], total


def measure(site: Cluster, command: str) -> str:
    site.call(f"{command} --part 0/2")
    with ThreadPoolExecutor(1) as pool:
        # The last part seals the trace, and waits for the build.
        last = pool.submit(site.call, f"{command} --part 1/2")
        while not last.done() and site.call("traces t").reply["state"] == "uploading":
            time.sleep(0.02)
        began, before = time.perf_counter(), usage(site.pids)
        _, sent_before = connections(site.pids)
        site.take_peak_mib()
        last.result()
    site.call("wait t")
    seconds = time.perf_counter() - began
    faults, user, kernel = (now - then for now, then in zip(usage(site.pids), before, strict=True))
    peers, sent = connections(site.pids)
    return (
        f"{seconds:.1f} s, {user / TICKS:.1f} s user, {kernel / TICKS:.1f} s kernel, "
        f"{faults / 1e6:.2f} M page faults, {(sent - sent_before) / 1e6:.0f} MB sent, "
        f"{peers} peers, {site.take_peak_mib()} MiB at most, "
        f"digest {site.call('run t').reply['digest'][:8]}"
    )


def explain(folder: Path) -> None:
    """Prints the median and the largest server's totals for each part of the logged builds."""
    totals: dict[str, dict[str, dict[Path, int]]] = defaultdict(lambda: defaultdict(dict))
    parts = r"(cost of .*?:(?= )|done \w+ing|a window is matched|a task has ended)(.*)"
    for log in folder.rglob("*.log"):
        for part, rest in re.findall(parts, log.read_text(errors="replace")):
            for name, count in [("times", "1"), *re.findall(r'(\w+_\w+)(?:=|":)(\d+)', rest)]:
                totals[part][name][log] = totals[part][name].get(log, 0) + int(count)
    for part, columns in totals.items():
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
    parser.add_argument("--first-port", type=int, default=Servers.first_port)
    parser.add_argument("--logs", type=Path, help="only sum up the logs under this folder")
    options = parser.parse_args()
    if options.logs:
        return explain(options.logs)
    size = f"--ranks {options.ranks} --steps {options.steps} --seed {options.seed}"
    for _ in range(options.repeats):
        with tempfile.TemporaryDirectory(dir=options.dir) as folder:
            site = Servers(options.binary, folder)
            site.memory, site.first_port = "3GiB", options.first_port
            site.environment.update(RIPPLECAST_LOG=LEVELS)
            try:
                site.grow(options.servers)
                site.wait_until_whole()
                print(measure(site, f"generate {options.pattern} --name t {size}"), flush=True)
            finally:
                for process in site.processes:
                    process.kill()
                    process.wait()
            explain(Path(folder))


if __name__ == "__main__":
    main()
