#!/usr/bin/env python3
"""Fills a cluster in stages, and times everyday calls and a restart at each.

A stage is WIDE:SMALL:WHAT_IFS, in all. A wide trace has --ranks ranks and two steps. Each timed
what-if must give the digest that it gave on the empty cluster. At the end it takes two backups.
"""

from __future__ import annotations

import json
import os
import signal
import statistics
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from functools import cache
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from threading import Thread

from cluster import Cluster, Json, arguments, cluster_in

# A server is at rest once it takes less than this share of a core.
REST = 0.1
SMALL = "generate ring --ranks 16 --steps 10"
# A stage is filled in so many parts, each with its share of all three kinds.
PARTS = 4000


@cache
def connection(url: str, process: int, minute: int) -> HTTPConnection:
    """A server closes one that has been idle for two minutes."""
    servers = url.split(",")
    return HTTPConnection(servers[process % (len(servers) - 1)].removeprefix("http://"))


def http(site: Cluster, path: str, body: Json | bytes | None = None) -> Json:
    """Asks any server but the last, which is restarted."""
    headers = {"Authorization": f"Bearer {site.environment['RIPPLECAST_TOKEN']}"}
    headers["Content-Type"] = "application/json"
    data = json.dumps(body).encode() if isinstance(body, dict) else body
    while True:
        link = connection(site.environment["RIPPLECAST_URL"], os.getpid(), int(time.time() // 60))
        link.request("GET" if data is None else "POST", path, data, headers)
        reply = link.getresponse()
        answer: Json = json.load(reply)
        if reply.status == 200:
            return answer
        if reply.status != 503:
            raise RuntimeError(f"{path}: {answer}")
        time.sleep(0.1)


def what_if(site: Cluster, trace: str, seed: int) -> str:
    request = {"trace": trace, "scenario": {"jitter": "share=2%", "seed": seed}, "fresh": True}
    return str(http(site, "/v1/runs?wait_ms=60000", request)["digest"])


def small_upload(site: Cluster) -> tuple[Json, list[bytes]]:
    """Uploads the trace `probe` through a relay, and gives the header and batches that passed."""
    bodies: dict[str, list[bytes]] = {}

    class Relay(BaseHTTPRequestHandler):
        def relay(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            bodies.setdefault(self.path.rsplit("/")[-1], []).append(body)
            answer = http(site, self.path, body or None)
            if self.path == "/v1/uploads":
                answer.update(collectors=[], copysets=0)
            self.wfile.write(b"HTTP/1.0 200 OK\r\n\r\n" + json.dumps(answer).encode())

        do_GET = do_POST = relay

    with HTTPServer(("127.0.0.1", 0), Relay) as relay:
        Thread(target=relay.serve_forever, daemon=True).start()
        environment = {**site.environment, "RIPPLECAST_URL": f"127.0.0.1:{relay.server_port}"}
        replace(site, environment=environment).call(f"{SMALL} --name probe")
        relay.shutdown()
    return json.loads(bodies["uploads"][0])["header"], bodies["chunks"]


@dataclass
class Filling:
    site: Cluster
    ranks: int
    header: Json
    batches: list[bytes]
    numbers: list[range]
    deadline: float

    def add(self, part: int) -> list[int]:
        """Gives how many of each kind it has added."""
        if time.time() > self.deadline:
            return [0, 0, 0]
        site, names = self.site, []
        wides, smalls, runs = (
            it[len(it) * part // PARTS : len(it) * (part + 1) // PARTS] for it in self.numbers
        )
        for number in wides:
            site.call(f"generate ring --ranks {self.ranks} --steps 2 --name w{number}")
        for number in smalls:
            names.append(f"t{number}")
            trace = http(site, "/v1/uploads", {"name": names[-1], "header": self.header})["id"]
            for batch in self.batches:
                http(site, f"/v1/uploads/{trace}/chunks", batch)
            http(site, f"/v1/uploads/{trace}/seal", {})
            http(site, f"/v1/traces/{names[-1]}?wait_ms=60000")
        for number in runs:
            what_if(site, names[number % len(names)] if names else "probe", number)
        return [len(wides), len(smalls), len(runs)]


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
    for _ in range(45):
        is_healthy, before = http(site, "/v1/cluster")["healthy"], site.cpu_seconds()
        time.sleep(2)
        share = (site.cpu_seconds() - before) / 2 / len(site.pids)
        if is_healthy and share < REST:
            break
    else:
        print(f"  NOT AT REST after 90 s; healthy: {is_healthy}")
    return share


def measure(site: Cluster, up_again: str, seed: int, digest: str) -> None:
    print(f"  idle: {await_rest(site):.1%} of a core; peak {site.take_peak_mib()} MiB")
    timed(site, "status", lambda: bool(http(site, "/v1/cluster")["healthy"]))
    timed(site, "what-if", lambda: what_if(site, "probe", seed) == digest)
    timed(site, "a page of runs", lambda: len(http(site, "/v1/runs?limit=100")["runs"]) == 100)
    pid = site.pids.pop()
    os.kill(pid, signal.SIGKILL)
    while Path(f"/proc/{pid}/exe").exists():
        time.sleep(0.01)
    begun = time.perf_counter()
    up = site.call(up_again)
    site.pids = [server["pid"] for server in up.reply["servers"]]
    await_rest(site)
    print(
        f"  restart: ready in {up.seconds:.1f} s, at rest in {time.perf_counter() - begun - 2:.1f}"
    )


def main() -> None:
    parser = arguments(__doc__)
    parser.add_argument("--servers", type=int, default=5)
    parser.add_argument("--threads", type=int, default=1, help="of each server")
    parser.add_argument("--clients", type=int, default=12)
    parser.add_argument("--minutes", type=float, default=600, help="ends the filling of a stage")
    parser.add_argument("--backups", type=Path, help="a new folder for them")
    parser.add_argument("stages", nargs="*", default=["0:0:0", "40:4000:30000"])
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(dir=options.dir) as folder,
        cluster_in(folder, options.binary, options.servers, options.threads) as site,
    ):
        header, batches = small_upload(site)
        digest, had = what_if(site, "probe", options.seed), [0, 0, 0]
        up = f"cluster up --servers {options.servers} --threads {options.threads} --dir {folder}"
        for stage in options.stages:
            totals, begun = [int(total) for total in stage.split(":")], time.time()
            numbers, had = list(map(range, had, totals)), totals
            deadline = begun + 60 * options.minutes
            filling = Filling(site, options.ranks, header, batches, numbers, deadline)
            with ProcessPoolExecutor(options.clients) as pool:
                added = map(sum, zip(*pool.map(filling.add, range(PARTS)), strict=True))
            print(f"{stage}: added {list(added)} in {time.time() - begun:.0f} s", flush=True)
            measure(site, up, options.seed, digest)
        for which in ["first", "second"]:
            taken = site.call(f"backup {options.backups or Path(folder, 'backups')}")
            mib = taken.reply["copied_bytes"] >> 20
            print(
                f"{which} backup: {taken.seconds:.0f} s, {mib} MiB; peak {site.take_peak_mib()} MiB"
            )


if __name__ == "__main__":
    main()
