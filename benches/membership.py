#!/usr/bin/env python3
"""Uploads to many local servers, adds more, makes runs, and pauses the Raft leader.

Counts and CPU times mean the same on a busy machine. Seconds do not.
"""

from __future__ import annotations

import json
import os
import re
import signal
import socket
import ssl
import subprocess
import tempfile
import time
import urllib.request
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import median

from cluster import Cluster, arguments

CLIENTS = 20


class Servers(Cluster):
    """Servers with TLS, each of which poses as a machine with one core."""

    memory, first_port = "1GiB", 20000

    def __init__(self, binary: Path, folder: str) -> None:
        super().__init__(binary, dict(os.environ), [])
        self.folder, self.access = folder, f"{folder}/access"
        self.ports: list[int] = []
        self.processes: list[subprocess.Popen[bytes]] = []
        self.call(f"access setup --dir {self.access} --hosts 127.0.0.1")
        self.tls = ssl.create_default_context(cafile=f"{self.access}/ca.pem")
        self.tls.verify_flags &= ~ssl.VERIFY_X509_STRICT
        self.token = Path(self.access, "admin.token").read_text().strip()
        self.environment.update(RIPPLECAST_TOKEN=self.token, TOKIO_WORKER_THREADS="1")
        self.environment.update(RIPPLECAST_CA=f"{self.access}/ca.pem")

    def grow(self, size: int) -> None:
        for index in range(len(self.pids), size):
            self.ports.append(free_port(self.ports[-1] + 1 if self.ports else self.first_port))
            join = f"--join 127.0.0.1:{self.ports[0]}"
            flags = f"--data {self.folder}/{index} --access {self.access} --machine m{index} {join}"
            flags += f" --listen 127.0.0.1:{self.ports[index]} --threads 1 --memory {self.memory}"
            flags += f" --end-with-parent {os.getpid()}"
            with open(f"{self.folder}/{index}.log", "wb") as log:
                words = [str(self.binary), "serve", *flags.split()]
                process = subprocess.Popen(words, env=self.environment, stdout=log, stderr=log)
            self.processes.append(process)
            self.pids.append(process.pid)
            if index == 0:
                self.call(f"cluster init https://127.0.0.1:{self.ports[0]}")
        urls = (f"https://127.0.0.1:{port}" for port in self.ports[:size][-3:])
        self.environment.setdefault("RIPPLECAST_URL", ",".join(urls))

    def get(self, index: int, path: str) -> str:
        url = f"https://127.0.0.1:{self.ports[index]}{path}"
        request = urllib.request.Request(url, headers={"Authorization": f"Bearer {self.token}"})
        with urllib.request.urlopen(request, context=self.tls, timeout=60) as reply:
            return str(reply.read().decode())

    def metric(self, name: str, servers: int | None = None) -> list[float]:
        def read(index: int) -> float:
            found = re.search(rf"^ripplecast_{name} (\S+)", self.get(index, "/metrics"), re.M)
            return float(found[1]) if found else 0

        with ThreadPoolExecutor(8) as pool:
            return list(pool.map(read, range(servers or len(self.pids))))

    def wait_until_whole(self) -> list[float]:
        """Returns how long each call for the status took, or infinity if it failed."""
        times: list[float] = []
        while True:
            before = time.monotonic()
            try:
                status = json.loads(self.get(len(times) % 3, "/v1/cluster"))
                times.append(time.monotonic() - before)
                if status["healthy"] and len(status["servers"]) == len(self.pids):
                    return times
            except OSError:
                times.append(float("inf"))
            time.sleep(1)

    def peers(self) -> str:
        """How many servers each has a connection open to."""
        ports, inodes = set(self.ports), {}
        for line in Path("/proc/net/tcp").read_text().splitlines()[1:]:
            fields = line.split()
            inodes[f"socket:[{fields[9]}]"] = int(fields[2].split(":")[1], 16)
        called: dict[int, set[int]] = defaultdict(set)
        for pid in self.pids:
            for link in Path(f"/proc/{pid}/fd").iterdir():
                if (port := inodes.get(os.path.realpath(link).rsplit("/")[-1], 0)) in ports:
                    called[pid].add(port)
        counts = sorted(len(called[pid]) for pid in self.pids)
        return f"servers called: median {median(counts):.0f}, most {counts[-3:]}"

    def at_once(self, commands: list[str]) -> list[float]:
        def timed(command: str) -> float:
            return Cluster(self.binary, self.environment, []).call(command).seconds

        with ThreadPoolExecutor(CLIENTS) as pool:
            return sorted(pool.map(timed, commands))

    def cpu_seconds_of_first(self) -> float:
        """It founded the cluster, and leads it until there is an election."""
        return Cluster(self.binary, {}, self.pids[:1]).cpu_seconds()

    def phase(self, name: str, work: Callable[[], str]) -> None:
        old = len(self.pids)
        sent, frames = (self.metric(f"peer_sent_{it}_total") for it in ("bytes", "frames"))
        cpu, before, first = self.cpu_seconds(), time.monotonic(), self.cpu_seconds_of_first()
        said = work()
        said += f"; {self.cpu_seconds_of_first() - first:.2f} CPU s on the first server"
        seconds, cpu = time.monotonic() - before, self.cpu_seconds() - cpu
        megabytes = (sum(self.metric("peer_sent_bytes_total")) - sum(sent)) / 1e6
        after = self.metric("peer_sent_frames_total", old)
        most = max(now - then for now, then in zip(after, frames, strict=True))
        print(f"{name}: {seconds:.1f} s, {cpu:.2f} CPU s, {megabytes:.0f} MB between servers,")
        print(f"  at most {most:.0f} messages from one, term {self.metric('raft_term', 1)[0]:.0f},")
        print(f"  {self.peers()}; {said}", flush=True)


def free_port(port: int) -> int:
    with socket.socket() as probe:
        try:
            probe.bind(("127.0.0.1", port))
        except OSError:
            return free_port(port + 1)
    return port


def main() -> None:
    parser = arguments(__doc__)
    parser.add_argument("--servers", type=int, default=100)
    parser.add_argument("--grow-to", type=int, default=0)
    parser.add_argument("--steps", type=int, default=20)
    parser.add_argument("--runs", type=int, default=100)
    options = parser.parse_args()
    shape = f"--ranks {options.ranks} --steps {options.steps} --seed {options.seed}"

    def upload(name: str) -> str:
        # One part is left out, so that no build begins.
        parts = (f"--part {part}/{CLIENTS + 1}" for part in range(CLIENTS))
        site.at_once([f"generate ocean --name {name} {shape} {part}" for part in parts])
        return f"{sum(site.metric('stored_bytes')) / 3e6:.0f} MB stored in all"

    def runs() -> str:
        times = site.at_once(["run small --jitter share=2% --fresh"] * options.runs)
        return f"median {median(times):.2f} s, worst {times[-1]:.2f} s"

    def pause_leader() -> str:
        leader = site.processes[site.metric("raft_leader").index(1)]
        leader.send_signal(signal.SIGSTOP)
        times = site.at_once(["run small --jitter share=2% --fresh"] * 4)
        leader.send_signal(signal.SIGCONT)
        return f"four runs took {times[0]:.2f} to {times[-1]:.2f} s"

    def grow() -> str:
        site.grow(options.grow_to)
        times = site.wait_until_whole()
        return f"seconds for each status: {[round(it, 1) for it in times]}"

    with tempfile.TemporaryDirectory(dir=options.dir) as folder:
        site = Servers(options.binary, folder)
        try:
            site.grow(options.servers)
            site.wait_until_whole()
            site.phase("idle", lambda: time.sleep(2) or "")  # type: ignore[func-returns-value]
            for repeat in range(options.repeats):
                site.phase("upload", lambda: upload(f"t{repeat}"))  # noqa: B023
            if options.grow_to:
                site.phase("growth", grow)
                site.phase("upload", lambda: upload("grown"))
            if options.runs:
                site.call("generate ring --name small --ranks 16 --steps 50 --seed 1")
                site.phase("small runs", runs)
                site.phase("a paused leader", pause_leader)
        finally:
            for process in site.processes:
                process.kill()
                process.wait()


if __name__ == "__main__":
    main()
