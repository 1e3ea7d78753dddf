"""The measurements that the targets are made of. Each prints one line and checks its answers."""

from __future__ import annotations

import json
import random
import time
import urllib.error
import urllib.request
from collections import defaultdict
from dataclasses import dataclass, field

from cluster import Cluster, Json, meanwhile, median

JITTER = "--jitter share=2%"
# The events of one rank in one step, from crates/synth/README.md.
STEP_EVENTS = {
    "ocean": 73,
    "solver": 1550,
    "split": 1200,
    "coupled": 47,
    "hotspot": 80,
    "hotspot-even": 80,
    "particles": 63,
}
POLL_SECONDS = 0.02


def get(site: Cluster, path: str) -> Json:
    server = site.environment["RIPPLECAST_URL"].split(",")[0]
    headers = {"Authorization": f"Bearer {site.environment['RIPPLECAST_TOKEN']}"}
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(urllib.request.Request(f"{server}/v1/{path}", headers=headers)) as reply:
        answer: Json = json.load(reply)
        return answer


@dataclass(frozen=True)
class Trace:
    pattern: str
    ranks: int
    steps: int
    seed: int
    stall: bool = False

    @property
    def name(self) -> str:
        return f"{self.pattern}-{self.steps}{'-stall' * self.stall}"

    @property
    def origin(self) -> tuple[int, int]:
        """The rank and step of the stall."""
        return random.Random(self.seed).randrange(self.ranks), self.steps * 2 // 3

    def command(self) -> str:
        size = f"--ranks {self.ranks} --steps {self.steps} --seed {self.seed}"
        stall = "--stall rank={},step={},for=300ms".format(*self.origin) * self.stall
        return f"generate {self.pattern} --name {self.name} {size} {stall}"


@dataclass
class Bench:
    repeats: int
    # A scenario must have one digest on every layout, protocol and speed of server.
    digests: dict[tuple[Trace, str], str] = field(default_factory=dict)

    def load(self, site: Cluster, name: str, command: str) -> None:
        """Uploads a trace, and times each state that it goes through."""
        seconds: dict[str, float] = defaultdict(float)
        last = time.perf_counter()

        def look() -> None:
            nonlocal last
            time.sleep(POLL_SECONDS)
            try:
                state = get(site, f"traces/{name}")["state"]
            except urllib.error.HTTPError:
                state = "uploading"
            before, last = last, time.perf_counter()
            seconds[state] += last - before

        site.take_peak_mib()
        with meanwhile(look):
            made = site.call(command)
        events = made.reply["events"]
        states = ", ".join(f"{state} {spent:.2f}" for state, spent in seconds.items())
        print(
            f"{name}: {events / 1e6:.1f} M events, {made.reply['stored_bytes'] / events:.2f} B; "
            f"{made.seconds:.2f} s ({states}); CPU {made.server_cpu_seconds:.1f} s, "
            f"client {made.client_cpu_seconds:.2f}; {site.take_peak_mib()} MiB"
        )

    def generate(self, site: Cluster, trace: Trace) -> None:
        self.load(site, trace.name, trace.command())

    def run(
        self, site: Cluster, trace: Trace, scenario: str = JITTER, how: str = "", label: str = ""
    ) -> Json:
        """Times fresh runs. `how` holds the flags that must not change the result."""
        site.take_peak_mib()
        runs = site.runs(f"{trace.name} {scenario} {how}", self.repeats)
        middle = median(runs)
        reply, effort = middle.reply, middle.reply["effort"]
        if self.digests.setdefault((trace, scenario), reply["digest"]) != reply["digest"]:
            raise SystemExit(f"{trace.name} {scenario} {how} has another digest here")
        spent = (effort[f"{kind}_ns"] / 1e9 for kind in ("work", "reading", "waiting", "queued"))
        flags = " ".join(f"{scenario.replace(JITTER, '')} {how} {label}".split())
        print(
            f"  {flags or 'jitter'}: {' '.join(f'{run.seconds:.2f}' for run in runs)} s, "
            f"{reply['events'] / middle.seconds / 1e6:.1f} M/s; "
            f"CPU {middle.server_cpu_seconds:.1f} s, effort {'/'.join(f'{s:.1f}' for s in spent)}; "
            f"{reply['partitions']}p {reply['servers']}s; "
            f"nulls {reply['null_messages'] / max(reply['data_messages'], 1):.2g}; "
            f"simulated {reply['simulated_events'] / reply['events']:.2g}; "
            f"{site.take_peak_mib()} MiB"
        )
        return reply

    def queries(self, site: Cluster, trace: Trace, label: str, count: int) -> None:
        """Times questions to the as-recorded run, each about other steps, with the CLI's start."""
        rank, stalled = trace.origin
        draw = random.Random(f"{trace.seed} {label}")

        def some_steps() -> str:
            return "{}..{}".format(*sorted(draw.randrange(trace.steps) for _ in range(2)))

        asked = {
            "steps": [f"steps {trace.name}"] * count,
            "waits": [f"waits {trace.name}"] * count,
            # A range's ends are simulated again, so these take longer and there are fewer.
            "waits A..B": [
                f"waits {trace.name} --steps {some_steps()}" for _ in range(1 + count // 10)
            ],
            "why stall": [f"why {trace.name} --step {stalled}"] * count,
            "why any": [
                f"why {trace.name} --step {draw.randrange(trace.steps)}" for _ in range(count)
            ],
        }
        figures = []
        for kind, commands in asked.items():
            calls = [site.call(command) for command in commands]
            if kind == "why stall" and {call.reply["origin"]["rank"] for call in calls} != {rank}:
                raise SystemExit("`why` missed the planted stall")
            times = sorted(call.seconds for call in calls)
            p99 = times[-1 - len(times) // 100]
            figures.append(f"{kind} {times[len(times) // 2]:.2f}/{p99:.2f}/{times[-1]:.2f}")
        print(f"  {count} queries {label}, median/p99/worst s: {', '.join(figures)}")
