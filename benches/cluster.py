"""Local servers for the benchmarks, driven through the command line as a user would."""

from __future__ import annotations

import argparse
import json
import os
import resource
import shlex
import signal
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

BINARY = Path(__file__).resolve().parent.parent / "target/release/ripplecast"
CORES = sorted(os.sched_getaffinity(0))
Json = dict[str, Any]


def arguments(description: str | None) -> argparse.ArgumentParser:
    """The options that every benchmark takes."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--binary", type=Path, default=BINARY)
    parser.add_argument("--dir", type=Path, help="where to keep the servers' data")
    parser.add_argument("--ranks", type=int, default=65536)
    parser.add_argument("--seed", type=int, default=int(time.time()), help="new on each call")
    parser.add_argument("--repeats", type=int, default=3)
    return parser


@dataclass
class Timed:
    """One command, from its start to its exit."""

    reply: Json
    seconds: float
    server_cpu_seconds: float
    client_cpu_seconds: float


def children_cpu_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


@dataclass
class Cluster:
    binary: Path
    environment: dict[str, str]
    pids: list[int]

    def call(self, command: str) -> Timed:
        cpu_before, client_before = self.cpu_seconds(), children_cpu_seconds()
        before = time.perf_counter()
        words = [str(self.binary), *shlex.split(command), "--json"]
        done = subprocess.run(words, env=self.environment, capture_output=True, text=True)
        seconds = time.perf_counter() - before
        if done.returncode != 0:
            raise SystemExit(f"`{command}` failed: {done.stderr[-500:]}")
        cpu, client = self.cpu_seconds() - cpu_before, children_cpu_seconds() - client_before
        return Timed(json.loads(done.stdout), seconds, cpu, client)

    def runs(self, command: str, repeats: int) -> list[Timed]:
        """Fresh runs of one scenario, which must agree."""
        runs = [self.call(f"run {command} --fresh") for _ in range(repeats)]
        if len({run.reply["digest"] for run in runs}) != 1:
            raise SystemExit(f"`run {command}` gave different digests")
        return runs

    def cpu_seconds(self) -> float:
        # Linux numbers a process's CPU clock thus. It counts nanoseconds, where /proc has ticks.
        return sum(time.clock_gettime(~pid << 3 | 2) for pid in self.pids)

    def take_peak_mib(self) -> int:
        """The most memory that any one server has held since the last call."""
        peaks = []
        for pid in self.pids:
            status = Path(f"/proc/{pid}/status").read_text()
            peaks.append(int(status.split("VmHWM:")[1].split()[0]) // 1024)
            Path(f"/proc/{pid}/clear_refs").write_text("5")
        return max(peaks)


@contextmanager
def cluster_in(
    folder: str, binary: Path, servers: int, threads: int | None = None, delay_us: int = 0
) -> Iterator[Cluster]:
    """Starts servers, each of which holds back what it sends to a peer by `delay_us`."""
    environment = {**os.environ, "RIPPLECAST_TEST_DELAY_US": str(delay_us)}
    site = Cluster(binary, environment, [])
    share = f"--threads {threads}" if threads else ""
    try:
        up = site.call(f"cluster up --servers {servers} {share} --dir {folder}").reply
        environment.update(RIPPLECAST_URL=up["url"], RIPPLECAST_TOKEN=up["token"])
        site.pids = [server["pid"] for server in up["servers"]]
        yield site
    finally:
        site.pids = []
        site.call(f"cluster down --dir {folder}")


@contextmanager
def cluster(
    options: argparse.Namespace, servers: int, threads: int | None = None, delay_us: int = 0
) -> Iterator[Cluster]:
    """A new cluster, whose data goes with it."""
    with (
        tempfile.TemporaryDirectory(dir=options.dir) as folder,
        cluster_in(folder, options.binary, servers, threads, delay_us) as site,
    ):
        yield site


def embedded_once(binary: Path, home: str) -> Cluster:
    """Each command runs a server of its own on `home`."""
    return Cluster(binary, {**os.environ, "RIPPLECAST_HOME": home, "RIPPLECAST_URL": ""}, [])


@contextmanager
def embedded(binary: Path, home: str, core: int | None = None) -> Iterator[Cluster]:
    """Keeps one embedded server alive on `home`, on one core or on all."""
    site = embedded_once(binary, home)
    environment = site.environment
    # The first command runs the server, and one that waits for half a trace never ends.
    site.call("generate ring --name half --ranks 2 --steps 1 --seed 1 --part 0/2")
    allowed = ",".join(map(str, CORES if core is None else [core]))
    words = ["taskset", "--cpu-list", allowed, str(binary), "wait", "half"]
    with subprocess.Popen(words, env=environment, stderr=subprocess.DEVNULL) as keeper:
        try:
            address = Path(home) / "server.json"
            while not address.exists():
                if keeper.poll() is not None:
                    raise SystemExit("the embedded server did not start")
                time.sleep(0.01)
            server = json.loads(address.read_text())
            environment.update(RIPPLECAST_URL=server["url"], RIPPLECAST_TOKEN=server["token"])
            site.pids = [keeper.pid]
            yield site
        finally:
            keeper.kill()
            keeper.wait()
            address.unlink(missing_ok=True)


@contextmanager
def meanwhile(repeated: Callable[[], object]) -> Iterator[None]:
    """Does something again and again on another thread, and passes its failure on."""
    over = threading.Event()

    def repeat() -> None:
        while not over.is_set():
            repeated()

    with ThreadPoolExecutor(1) as pool:
        repeating = pool.submit(repeat)
        try:
            yield
        finally:
            over.set()
        repeating.result()


def quarter_speed(pid: int) -> AbstractContextManager[None]:
    """Lets a process run for 5 ms of every 20."""

    def cycle() -> None:
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.015)
        os.kill(pid, signal.SIGCONT)
        time.sleep(0.005)

    return meanwhile(cycle)


def median(runs: list[Timed]) -> Timed:
    return sorted(runs, key=lambda run: run.seconds)[len(runs) // 2]


def describe(runs: list[Timed]) -> str:
    """Every run's time, and the figures of the median one."""
    middle = median(runs)
    reply, millions = middle.reply, middle.reply["events"] / 1e6
    nulls = reply["null_messages"] / max(reply["data_messages"], 1)
    return (
        f"{' '.join(f'{run.seconds:.2f}' for run in runs)} s, "
        f"{millions / middle.seconds:.1f} M events/s, "
        f"{millions / max(middle.server_cpu_seconds, 0.01):.1f} M a CPU second, "
        f"{reply['partitions']} partitions on {reply['servers']} servers, {nulls:.4f} nulls/message"
    )
