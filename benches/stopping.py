#!/usr/bin/env python3
"""How long a cluster goes on working after a task is cancelled, deleted or left by its client.

Usage: stopping.py BINARY. It fails if any takes over a second.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

LOOK_S = 0.05
FINE = "--jitter rank=0..15,share=40%,detour=1us --jitter rank=0..15,share=40%,period=3us"
LONG = f"--delay rank=0..15,for=60min {FINE}"
RUNS = {
    "a difference": LONG,
    "protocol ahead": f"{LONG} --partitions 4",
    "protocol ordered": f"{LONG} --partitions 4 --protocol ordered",
    "model costs": f"{LONG} --costs model",
    "256 seeds": "--jitter share=2% --seeds 256",
    "64 seeds, model costs": "--jitter share=2% --seeds 64 --costs model",
}


class Cluster:
    def __init__(self, binary: str, folder: str) -> None:
        self.binary = binary
        self.env = os.environ | {"RIPPLECAST_HOME": folder}
        up = self.call(f"cluster up --servers 2 --threads 2 --dir {folder}/cluster")
        self.env |= {"RIPPLECAST_URL": up["url"], "RIPPLECAST_TOKEN": up["token"]}
        self.pids: list[int] = [server["pid"] for server in up["servers"]]

    def start(self, line: str) -> subprocess.Popen[bytes]:
        command = [self.binary, "--json", *line.split()]
        return subprocess.Popen(
            command, env=self.env, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
        )

    def call(self, line: str) -> dict[str, Any]:
        return dict(json.loads(self.start(line).communicate()[0]))

    def is_busy(self) -> bool:
        def used_s() -> float:
            stats = (
                Path(f"/proc/{pid}/stat").read_text().rsplit(")")[-1].split() for pid in self.pids
            )
            return sum(int(stat[11]) + int(stat[12]) for stat in stats) / os.sysconf("SC_CLK_TCK")

        before_s = used_s()
        time.sleep(LOOK_S)
        return used_s() - before_s > LOOK_S / 2

    def stops(self, name: str, stop: Callable[[], object]) -> bool:
        if not any(self.is_busy() for _ in range(10)):
            sys.exit(f"{name}: it was not working")
        began = time.monotonic()
        stop()
        last = time.monotonic()
        while time.monotonic() < min(last + 1, began + 20):
            if self.is_busy():
                last = time.monotonic()
        print(f"{name:24} {last - began:5.2f} s", flush=True)
        return last - began < 1

    def cancel(self, name: str, flags: str) -> bool:
        run = self.call(f"run t {flags} --detach")["run"]
        time.sleep(1)
        return self.stops(name, lambda: self.call(f"cancel {run}"))

    def delete(self, stage: str) -> bool:
        client = self.start("generate solver --name u --ranks 2048 --steps 24")
        while stage not in str(self.call("traces u").get("progress")) and client.poll() is None:
            time.sleep(0.01)
        stopped = self.stops(f"build, {stage}", lambda: self.call("delete u"))
        client.communicate()
        return stopped

    def leave(self, question: str) -> bool:
        run = self.call(f"run t --delay rank=0..15,step=8,for=1s {FINE} --fresh")["run"]
        client = self.start(question.format(run))
        time.sleep(0.2)
        stopped = self.stops(question.split()[0], client.kill)
        client.communicate()
        return stopped


def main() -> None:
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(sys.argv[1], folder)
        try:
            cluster.call("generate ocean --name t --ranks 4096 --steps 40")
            stopped = [cluster.delete(stage) for stage in ("reading", "numbering", "matching")]
            stopped += [cluster.leave(question) for question in ("why {} --step 8", "diagnose {}")]
            stopped += [cluster.cancel(name, flags) for name, flags in RUNS.items()]
        finally:
            cluster.call(f"cluster down --dir {folder}/cluster")
    sys.exit(0 if all(stopped) else 1)


if __name__ == "__main__":
    main()
