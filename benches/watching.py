#!/usr/bin/env python3
"""How soon `watch` names a fault in paced jobs of unequal size, and what their snapshots cost.

Each job is --minutes old when it is first watched. One rank then turns slow by 5% of a step, and
later hangs for 45 s. `why` is asked about that once the job has ended. --ranks is the sum, and a
rank makes 167 events a second. Every 32 ranks upload as one host's agent does. With RIPPLECAST_URL
it uses that cluster. The first share also prints the load of the leader and the other servers.

Each wait counts from the time of day at which its cause lies in the finished trace, so it also has
any lag of the generator or the upload.

    watching.py --jobs 1 --ranks 4096 --minutes 60    # against --minutes 5
    watching.py --jobs 100 --ranks 60000 --servers 4 --kill
    watching.py --jobs 200 --ranks 720000 --share 0/16 --save 0.json  # on each of 16 clients
    watching.py --report ?.json
"""

import argparse
import json
import os
import random
import re
import resource
import signal
import subprocess
import sys
import time
from bisect import bisect
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager, nullcontext
from dataclasses import asdict, dataclass, field
from itertools import accumulate
from math import ceil, inf
from pathlib import Path
from threading import Timer

import load
from activity import recording
from cluster import Cluster, Json, arguments, children_cpu_seconds, cluster

STEP_S = 0.4218
# Rank 0 is among the busiest, and early by up to 2 ms. Others have up to 17 ms to spare.
RANK = 0
SLOWER_S = 0.05 * STEP_S + 0.002
SLOW_STEPS = 150
HANG_S = 45
LAST_STEPS = 40
LARGEST = 65536
# Jobs start within this time.
START_S = 10


@dataclass
class Look:
    at: float
    cpu_s: float
    reply: Json

    def faults(self) -> list[list[int]]:
        kinds = ("slow", "recurring", "stall")
        return [it["ranks"] for it in self.reply["findings"] if it["kind"] in kinds]

    def hung(self) -> list[list[int]]:
        return [self.reply["stuck"]["ranks"]] if self.reply["stuck"] else []


@dataclass
class Seen:
    """One job's waits. What never came took for ever."""

    ranks: int
    slow_s: float = inf
    hang_s: float = inf
    sealed_s: float = inf
    why_s: float = inf
    false_alarms: int = 0
    fell_silent: bool = False
    # Each second while its rank was slow: how long ago the last step in the answer had ended.
    ages_s: list[float] = field(default_factory=lambda: [inf] * round(SLOW_STEPS * STEP_S))
    # In that time too. The cores are those of all servers.
    snapshots_per_s: float = 0
    cores: float = 0


@contextmanager
def command(site: Cluster, line: str, deadline: float) -> Iterator[subprocess.Popen[str]]:
    words, pipe = [str(site.binary), "--json", *line.split()], subprocess.PIPE
    with subprocess.Popen(
        words, env=site.environment, stdout=pipe, stderr=subprocess.STDOUT, text=True
    ) as child:
        timer = Timer(deadline - time.time(), child.kill)
        timer.start()
        try:
            yield child
        finally:
            timer.cancel()


def shown_if_error(text: str) -> str:
    if text.startswith("error"):
        print(text[:200].rstrip(), file=sys.stderr)
    return text


def follow(site: Cluster, options: argparse.Namespace, job: int, ranks: int) -> Seen:
    draw, name = random.Random(options.seed + job), f"job{options.seed}-{job}"
    deadline = time.time() + options.limit
    time.sleep(draw.uniform(0, START_S) if options.jobs > 1 else 0)
    calm = round(options.calm / STEP_S * draw.uniform(1, 1.5))
    slow = round(60 * options.minutes / STEP_S) + calm
    hang = slow + SLOW_STEPS
    stalls = [(step, SLOWER_S) for step in range(slow, hang)] + [(hang, HANG_S)]
    line = f"generate ocean --name {name} --ranks {ranks} --steps {hang + LAST_STEPS}"
    line += f" --seed {options.seed + job} --agents"
    line += f" --pace-last {(calm + SLOW_STEPS + LAST_STEPS) * STEP_S:.0f}s"
    line += "".join(f" --stall rank={RANK},step={step},for={s * 1e3:.0f}ms" for step, s in stalls)

    def replies(line: str) -> Iterator[Json]:
        with command(site, line, deadline) as child:
            yield from (json.loads(text) for text in child.stdout or [] if text.startswith("{"))

    def watch() -> list[Look]:
        each = replies(f"watch {name}") if options.watch else []
        return [Look(time.time(), site.cpu_seconds(), it) for it in each if "state" in it]

    with ThreadPoolExecutor(1) as pool, command(site, line, deadline) as generator:
        said = generator.stdout
        assert said
        lines = map(shown_if_error, said)
        epoch = next((float(text.split()[-1]) for text in lines if "Unix time" in text), None)
        if epoch is None:
            return Seen(ranks)
        looks = pool.submit(watch)
        sealed = re.search(r"Sealed ([\d.]+) s", "".join(lines))
        origins = [it.get("origin") or {} for it in replies(f"why {name} --step {hang}")]
        why_at = time.time() if [it.get("rank") for it in origins] == [RANK] else inf
        steps = [step for it in replies(f"steps {name}") for step in it.get("steps", [])]
    ends = [(step["start_ns"] + step["duration_ns"]) / 1e9 for step in steps]
    # If the trace was not built in time, its plan is within half a second.
    extra_s = dict(stalls)
    planned = accumulate(STEP_S + extra_s.get(step, 0) for step in range(hang + LAST_STEPS))
    seen = judge(ranks, looks.result(), [epoch + it for it in ends or planned], why_at)
    seen.sealed_s = float(sealed[1]) if sealed else inf
    return seen


def judge(ranks: int, looks: list[Look], ends: list[float], why_at: float) -> Seen:
    """`ends` has the time of day at which each step ended."""
    slow_at, hang_at = ends[-1 - LAST_STEPS - SLOW_STEPS], ends[-1 - LAST_STEPS]
    firsts = {look.reply["step"]: look for look in reversed(looks) if look.reply["step"]}
    answers = sorted(firsts.values(), key=lambda look: look.at)

    def age_s(at: float) -> float:
        shown = answers[: bisect(answers, at, key=lambda look: look.at)]
        return at - ends[shown[-1].reply["step"]] if shown else inf

    blamed = [ranks for look in looks for ranks in look.faults() + look.hung()]
    seen = Seen(
        ranks,
        slow_s=min((it.at for it in looks if [RANK] in it.faults()), default=inf) - slow_at,
        hang_s=min((it.at for it in looks if [RANK] in it.hung()), default=inf) - hang_at,
        why_s=why_at - ends[-1],
        false_alarms=sum(ranks not in ([RANK], []) for ranks in blamed),
        fell_silent=any([] in look.hung() for look in looks),
        ages_s=[round(age_s(at), 2) for at in range(ceil(slow_at), ceil(hang_at))],
    )
    new = [look for look in answers if slow_at < look.at < hang_at]
    if len(new) > 1:
        seen.snapshots_per_s = (len(new) - 1) / (new[-1].at - new[0].at)
        seen.cores = (new[-1].cpu_s - new[0].cpu_s) / (new[-1].at - new[0].at)
    return seen


def job_sizes(jobs: int, ranks: int) -> list[int]:
    weights = [1 / (job + 1) for job in range(jobs)]
    sizes: list[int] = []
    for job, weight in enumerate(weights):
        fair = round((ranks - sum(sizes)) * weight / sum(weights[job:]))
        sizes.append(min(max(8, fair), LARGEST))
    return sizes


def share_of(sizes: list[int], client: int, clients: int) -> list[int]:
    """The jobs of one client. Each has about as many ranks."""
    shares: list[list[int]] = [[] for _ in range(clients)]
    for job in range(len(sizes)):
        min(shares, key=lambda share: sum(sizes[it] for it in share)).append(job)
    return shares[client]


def play(options: argparse.Namespace) -> list[Seen]:
    sizes = job_sizes(options.jobs, options.ranks)
    client, clients = map(int, options.share.split("/"))
    servers: AbstractContextManager[Cluster] = cluster(options, options.servers, options.threads)
    if os.environ.get("RIPPLECAST_URL"):
        servers = nullcontext(Cluster(options.binary, dict(os.environ), []))
    with servers as site, ThreadPoolExecutor(options.jobs) as pool:
        is_recorded = client == 0 and options.load
        with recording(site.environment, 1000) if is_recorded else nullcontext() as made:
            own, began = share_of(sizes, client, clients), time.monotonic()
            jobs = [pool.submit(follow, site, options, job, sizes[job]) for job in own]
            if options.kill:
                time.sleep(options.calm + 20)
                victim = random.Random(options.seed).randrange(len(site.pids))
                os.kill(site.pids.pop(victim), signal.SIGKILL)
            seen = [job.result() for job in jobs]
        if made:
            end = began + options.calm + SLOW_STEPS * STEP_S
            is_local = "//127.0.0." in site.environment["RIPPLECAST_URL"]
            load.report(made, began + 3 * START_S, end, is_local)
    print(f"Seed {options.seed}. The clients took {children_cpu_seconds():.0f} CPU s.")
    return seen


def report(seen: list[Seen]) -> None:
    sizes = [it.ranks for it in seen]
    print(f"{len(seen)} jobs of {min(sizes)} to {max(sizes)} ranks, {sum(sizes)} in all")
    for what, waits in [
        ("Slow rank named after", [(it.slow_s, it.ranks) for it in seen]),
        ("Hang named after", [(it.hang_s, it.ranks) for it in seen]),
        ("Age of the answer", [(age, it.ranks) for it in seen for age in it.ages_s]),
        ("From the end to the seal", [(it.sealed_s, it.ranks) for it in seen]),
        ("From the end to a right `why`", [(it.why_s, it.ranks) for it in seen]),
    ]:
        middle, high, worst = (sorted(waits)[ceil(len(waits) * at) - 1] for at in (0.5, 0.95, 1))
        print(
            f"{what}: median {middle[0]:.1f} s, 95% {high[0]:.1f} s, "
            f"worst {worst[0]:.1f} s with {worst[1]} ranks"
        )
    print(f"Findings and alarms that named another rank: {sum(it.false_alarms for it in seen)}")
    print(f"Jobs that fell silent: {sum(it.fell_silent for it in seen)}")
    if cores := max(it.cores for it in seen):
        each = f", {cores / seen[0].snapshots_per_s:.2f} CPU s a snapshot" if len(seen) == 1 else ""
        print(f"Servers: {cores:.2f} cores{each}")


def main() -> None:
    parser = arguments(__doc__)
    parser.add_argument("--jobs", type=int, default=200)
    parser.add_argument("--minutes", type=float, default=0)
    parser.add_argument("--calm", type=float, default=40, help="paced seconds before the fault")
    parser.add_argument("--limit", type=float, default=1800, help="seconds until it gives up")
    parser.add_argument("--share", default="0/1", help="play only one of so many shares")
    parser.add_argument("--save", type=Path, help="a file for this share's waits")
    parser.add_argument("--report", type=Path, nargs="+", help="only combine such files")
    parser.add_argument("--servers", type=int, default=4)
    parser.add_argument("--threads", type=int)
    parser.add_argument("--kill", action="store_true", help="a local server, as the faults begin")
    parser.add_argument("--no-watch", dest="watch", action="store_false", help="only upload")
    parser.add_argument("--no-load", dest="load", action="store_false", help="as for 0.6.0")
    options = parser.parse_args()
    # Each host has connections of its own.
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    if options.report:
        seen = [Seen(**job) for file in options.report for job in json.loads(file.read_text())]
    else:
        seen = play(options)
    if options.save:
        options.save.write_text(json.dumps([asdict(job) for job in seen]))
    report(seen)


if __name__ == "__main__":
    main()
