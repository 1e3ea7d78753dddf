#!/usr/bin/env python3
"""Times the main job on the cluster of RIPPLECAST_URL, for a generated trace with a planted stall.

Start it while the trace is being uploaded. Every `why` about the stall's step must name its rank.
"""

from __future__ import annotations

import argparse
import json
import os
import random
import subprocess
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext
from dataclasses import dataclass, field

from activity import recording
from cluster import BINARY, Json
from phases import Work, table

# Each try has its own seed, and its own number for the {}, so that no cache answers it.
WHAT_IFS = {
    "node": "--jitter node=417,share=2%",
    "jitter": "--jitter share=2%",
    "network": "--network latency=+{}us",
    "halos": "--slow-comm region=halo,by={}%",
    "calls": "--slow-comm by={}%",
    "compute": "--slow-compute by={}%",
    "periodic-node": "--jitter node=417,share=2%,pattern=periodic",
    "periodic": "--jitter share=2%,pattern=periodic",
    "place": "--place per-node={}",
    "overlap": "--overlap region=halo,share={}%",
    "drop": "--drop call=allreduce,keep={}",
    "merge": "--merge region=halo,every={}",
}
ENGINEERS, CROWD_SECONDS = 20, 60


class Unanswered(Exception):
    """A command failed, or ran out of time."""


@dataclass
class Hour:
    binary: str
    trace: str
    rank: int
    step: int
    limit_seconds: float
    shows_phases: bool
    # Each command's name, start and end.
    marks: list[tuple[str, float, float]] = field(default_factory=list)

    @contextmanager
    def phases(self, every_ms: int) -> Iterator[None]:
        """Prints where the time of the commands in it went, if that is wanted."""
        if not self.shows_phases:
            yield
            return
        self.marks.clear()
        try:
            with recording(os.environ, every_ms) as made:
                yield
        finally:
            for name, start, end in self.marks:
                print(f"{name}, {Work.of(made, start, end)}\n{table(made, start, end)}", flush=True)

    def ask(self, command: str) -> tuple[Json, float]:
        words, start = [self.binary, *command.split(), "--json"], time.monotonic()
        try:
            done = subprocess.run(words, capture_output=True, text=True, timeout=self.limit_seconds)
        except subprocess.TimeoutExpired as error:
            raise Unanswered(f"`{command}` took over {self.limit_seconds} s") from error
        finally:
            if not command.startswith(("traces", "wait")):
                self.marks.append((command, start, time.monotonic()))
        if done.returncode != 0:
            raise Unanswered(f"`{command}` failed: {(done.stdout + done.stderr)[-300:]}")
        return json.loads(done.stdout), time.monotonic() - start

    def why(self, run: str) -> float:
        reply, seconds = self.ask(f"why {run} --step {self.step}")
        if (reply["origin"] or {}).get("rank") != self.rank:
            raise SystemExit(f"rank {self.rank} stalled in {run}, but: {reply['answer']}")
        return seconds

    def pair(self, flags: str) -> tuple[float, float, str]:
        run, seconds = self.ask(f"run {self.trace} {flags} --fresh")
        return seconds, self.why(run["run"]), run["digest"][:8]

    def first_answer(self) -> None:
        with self.phases(every_ms=250):
            self.wait_for_first_answer()

    def wait_for_first_answer(self) -> None:
        sealed = None
        while True:
            states = {it["trace"]: it["state"] for it in self.ask("traces")[0]["traces"]}
            state = states.get(self.trace, "uploading")
            if state != "uploading":
                sealed = sealed or time.monotonic()
                if state != "building":
                    break
            time.sleep(0.3)
        self.ask(f"wait {self.trace}")
        ready = time.monotonic() - sealed
        self.marks.append(("from the seal", sealed, sealed + ready))
        print(f"from the seal: ready {ready:.1f} + why {self.why(self.trace):.1f}")

    def questions(self) -> None:
        for command in ("diagnose", "stalls", *(f"why --step {self.step // k}" for k in (2, 3, 4))):
            with self.phases(every_ms=50):
                reply, seconds = self.ask(f"{command} {self.trace}")
            if command == "diagnose":
                is_right = any(it["ranks"] == [self.rank] for it in reply["findings"])
            elif command == "stalls":
                is_right = reply["stalls"][0]["origin"]["rank"] == self.rank
            else:
                is_right = (reply["origin"] or {}).get("rank") != self.rank
            print(f"{command}: {seconds:.2f}", "" if is_right else "WRONG")

    def advise(self) -> None:
        reply, seconds = self.ask(f"advise {self.trace}")
        print(f"advise: {seconds:.1f}, {len(reply['advice'])} changes")

    def crowd(self) -> None:
        """Engineers who ask without pause, a few steps and nodes far more often than the rest."""
        end = time.monotonic() + CROWD_SECONDS
        waits: dict[str, list[float]] = defaultdict(list)

        def engineer(_: int) -> None:
            while time.monotonic() < end:
                hot, kind = int(random.paretovariate(0.4)) - 1, random.random()
                if kind < 0.6:
                    other = f"why {self.trace} --step {(self.step - 37 * hot) % self.step}"
                    waits["why"].append(self.ask(other)[1] if hot else self.why(self.trace))
                elif kind < 0.9:
                    flags = f"--jitter node={(417 + 31 * hot) % 2048},share=2%"
                    waits["node, with why"].append(sum(self.pair(flags)[:2]))
                else:
                    flags = WHAT_IFS["halos"].format(30 + hot % 50)
                    waits["halos, with why"].append(sum(self.pair(flags)[:2]))

        with ThreadPoolExecutor(ENGINEERS) as pool:
            list(pool.map(engineer, range(ENGINEERS)))
        waits["all"] = [seconds for each in waits.values() for seconds in each]
        for kind, each in waits.items():
            median, slow = (sorted(each)[len(each) * share // 100] for share in (50, 99))
            print(
                f"{kind}: {len(each)}, median {median:.2f}, 99% {slow:.2f}, worst {max(each):.2f}"
            )

    def what_if(self, name: str, tries: range) -> None:
        for k in tries:
            with self.phases(every_ms=20) if k == tries[-1] else nullcontext():
                run, why, digest = self.pair(f"{WHAT_IFS[name].format(20 + k)} --seed {k}")
            print(f"{name}: run {run:.2f} + why {why:.2f} = {run + why:.2f}, digest {digest}")

    def cancel_unfinished(self) -> None:
        for run in self.ask(f"runs {self.trace}")[0]["runs"]:
            if run["state"] in ("queued", "running") and run["scenario"]:
                print("  cancelled at", run["progress"])
                self.ask(f"cancel {run['run']}")


def main() -> None:
    others = {
        "first": Hour.first_answer,
        "questions": Hour.questions,
        "advise": Hour.advise,
        "crowd": Hour.crowd,
    }
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trace")
    parser.add_argument("rank", type=int, help="of the stall")
    parser.add_argument("step", type=int, help="of the stall")
    parser.add_argument("parts", nargs="+", choices=[*others, *WHAT_IFS])
    parser.add_argument("--binary", default=str(BINARY))
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seed", type=int, default=0, help="of the first try")
    parser.add_argument("--limit", type=float, default=60, help="seconds for one command")
    parser.add_argument("--phases", action="store_true", help="say where each last try's time goes")
    options = parser.parse_args()
    stall = options.rank, options.step
    hour = Hour(options.binary, options.trace, *stall, options.limit, options.phases)
    for part in options.parts:
        try:
            if part in others:
                others[part](hour)
            else:
                hour.what_if(part, range(options.seed, options.seed + options.repeats))
        except Unanswered as error:
            print(f"{part}: {error}")
            hour.cancel_unfinished()


if __name__ == "__main__":
    main()
