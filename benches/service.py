#!/usr/bin/env python3
"""Fills a cluster in stages, and times everyday calls and a restart at each.

A stage is WIDE:SMALL:WHAT_IFS, in all. A wide trace has --ranks ranks and two steps. Each timed
what-if must give the digest that it gave on the empty cluster.
"""

from __future__ import annotations

import json
import os
import signal
import statistics
import tempfile
import time
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import Cluster, Json, arguments, cluster_in

# A server is at rest once it takes less than this share of a core.
REST = 0.1


def http(site: Cluster, path: str, body: Json | None = None) -> Json:
    server = site.environment["RIPPLECAST_URL"].split(",")[0]
    headers = {"Authorization": f"Bearer {site.environment['RIPPLECAST_TOKEN']}"}
    headers["Content-Type"] = "application/json"
    data = None if body is None else json.dumps(body).encode()
    with urllib.request.urlopen(urllib.request.Request(server + path, data, headers)) as reply:
        answer: Json = json.load(reply)
    return answer


def what_if(site: Cluster, trace: str, seed: int) -> str:
    request = {"trace": trace, "scenario": {"jitter": "share=2%", "seed": seed}, "fresh": True}
    return str(http(site, "/v1/runs?wait_ms=60000", request)["digest"])


def fill(what: str, numbers: range, add: Callable[[int], object], at_once: int) -> None:
    begun = time.perf_counter()
    with ThreadPoolExecutor(at_once) as pool:
        list(pool.map(add, numbers))
    if numbers:
        print(f"  {len(numbers) / (time.perf_counter() - begun):.1f} {what} a second")


def timed(site: Cluster, what: str, call: Callable[[], bool], count: int = 100) -> None:
    seconds, cpu_before = [], site.cpu_seconds()
    for _ in range(count):
        begun = time.perf_counter()
        if not call():
            raise SystemExit(f"{what} gave a wrong answer")
        seconds.append(time.perf_counter() - begun)
    middle, cpu = statistics.median(seconds), (site.cpu_seconds() - cpu_before) / count
    print(f"  {what}: {middle * 1e3:.1f} ms, at most {max(seconds) * 1e3:.1f}; CPU {cpu * 1e3:.1f}")


def await_rest(site: Cluster) -> float:
    """Gives the share of a core that each server then takes."""
    while True:
        is_healthy, before = http(site, "/v1/cluster")["healthy"], site.cpu_seconds()
        time.sleep(2)
        share = (site.cpu_seconds() - before) / 2 / len(site.pids)
        if is_healthy and share < REST:
            return share


def measure(site: Cluster, folder: str, seed: int, digest: str) -> None:
    print(f"  idle: {await_rest(site):.1%} of a core; peak {site.take_peak_mib()} MiB")
    timed(site, "status", lambda: bool(http(site, "/v1/cluster")["healthy"]))
    timed(site, "what-if", lambda: what_if(site, "probe", seed) == digest)
    timed(site, "a page of runs", lambda: len(http(site, "/v1/runs?limit=100")["runs"]) == 100)
    servers, pid = len(site.pids), site.pids.pop()
    os.kill(pid, signal.SIGKILL)
    while Path(f"/proc/{pid}/exe").exists():
        time.sleep(0.01)
    begun = time.perf_counter()
    up = site.call(f"cluster up --servers {servers} --threads 1 --dir {folder}")
    site.pids = [server["pid"] for server in up.reply["servers"]]
    await_rest(site)
    print(
        f"  restart: ready in {up.seconds:.1f} s, at rest in {time.perf_counter() - begun - 2:.1f}"
    )


def main() -> None:
    parser = arguments(__doc__)
    parser.add_argument("--servers", type=int, default=5)
    parser.add_argument("stages", nargs="*", default=["0:0:0", "40:4000:30000"])
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(dir=options.dir) as folder,
        cluster_in(folder, options.binary, options.servers, threads=1) as site,
    ):
        small, wide = (
            "generate ring --ranks 16 --steps 10",
            f"generate ring --ranks {options.ranks} --steps 2",
        )
        site.call(f"{small} --name probe")
        digest, had = what_if(site, "probe", options.seed), [0, 0, 0]
        for stage in options.stages:
            print(stage, flush=True)
            totals = [int(total) for total in stage.split(":")]
            wides, smalls, runs = map(range, had, totals)
            had[:] = totals
            fill("wide traces", wides, lambda at: site.call(f"{wide} --name w{at}"), 2)
            fill("small traces", smalls, lambda at: site.call(f"{small} --name t{at}"), 8)
            fill("what-ifs", runs, lambda at: what_if(site, f"t{at % had[1]}", at), 12)
            measure(site, folder, options.seed, digest)


if __name__ == "__main__":
    main()
