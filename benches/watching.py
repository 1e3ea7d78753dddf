#!/usr/bin/env python3
"""How soon `watch` names a fault in paced jobs of unequal size, and what that costs.

Each job is --minutes old when it is first watched. One rank then turns slow by 5% of a step, and
later hangs for 45 s. `why` is asked about that once the job has ended. --ranks is the sum, and a
rank makes 167 events a second. Every 32 ranks upload as one host's agent does. With RIPPLECAST_URL
it uses that cluster. The first share also prints the load of the leader and the other servers.

Each wait counts from the time of day at which its cause lies in the finished trace, so it also has
any lag of the generator or the upload. Shares have equally many ranks: a wide job's hosts are
divided among several clients, whose clocks must agree. All shares of a --seed begin together.

    watching.py --jobs 1 --ranks 4096 --minutes 60    # against --minutes 5
    watching.py --jobs 100 --ranks 60000 --servers 4 --kill
    watching.py --jobs 200 --ranks 720000 --share 0/16 --save 0.json  # on each of 16 clients
    watching.py --jobs 1 --ranks 65536 --calm 0 --slow-steps 0 --hang 0 --share 0/4  # the seal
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
from datetime import datetime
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
LAST_STEPS = 40
LARGEST = 65536
# Jobs start within this time.
START_S = 10
HOST_RANKS = 32
# No part of a job has more of a client's ranks.
LARGEST_PART = 1 / 3


@dataclass
class Look:
    at: float
    cpu_s: float
    reply: Json

    def faults(self, before: float = inf) -> list[list[int]]:
        """The ranks of those that began before a step."""
        kinds = ("slow", "recurring", "stall")
        faults = [it for it in self.reply["findings"] if it["kind"] in kinds]
        return [it["ranks"] for it in faults if (it["first_step"] or 0) < before]

    def hung(self) -> list[list[int]]:
        return [self.reply["stuck"]["ranks"]] if self.reply["stuck"] else []


@dataclass(frozen=True)
class Part:
    """Some of a job's hosts. The client of the first part watches the job."""

    job: int
    job_ranks: int
    number: int
    parts: int

    @property
    def ranks(self) -> float:
        return self.job_ranks / self.parts


@dataclass
class Seen:
    """One part's waits. What never came took for ever."""

    job: int
    ranks: int
    is_watched: bool
    slow_s: float = inf
    hang_s: float = inf
    sealed_s: float = inf
    why_s: float = inf
    false_alarms: int = 0
    fell_silent: bool = False
    # Whether a note said that the cluster was busy, or that findings lagged.
    was_told_of_lag: bool = False
    upload_failed: bool = False
    # The most that the generator was behind the job's clock.
    client_lag_s: int = 0
    # Each second while its rank was slow: how long ago the last step in the answer had ended.
    ages_s: list[float] = field(default_factory=list)
    # Those of all local servers, in that time.
    cores: float = 0


@dataclass
class Share:
    seen: list[Seen]
    # The part of the client's cores that was busy while all jobs ran.
    busy: float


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


def follow(site: Cluster, options: argparse.Namespace, part: Part, start: float) -> Seen:
    draw, name = random.Random(options.seed + part.job), f"job{options.seed}-{part.job}"
    deadline = start + options.limit
    start += draw.uniform(0, START_S) if options.jobs > 1 else 0
    calm = round(options.calm / STEP_S * draw.uniform(1, 1.5))
    old = round(60 * options.minutes / STEP_S)
    slow, hang = old + calm, old + calm + options.slow_steps
    stalls = dict.fromkeys(range(slow, hang), SLOWER_S) | {hang: options.hang}
    line = f"generate ocean --name {name} --ranks {part.job_ranks} --steps {hang + LAST_STEPS}"
    line += f" --seed {options.seed + part.job} --agents"
    line += f" --pace-last {(hang + LAST_STEPS - old) * STEP_S:.0f}s" if old else " --pace"
    line += "".join(
        f" --stall rank={RANK},step={step},for={s * 1e3:.0f}ms" for step, s in stalls.items() if s
    )
    if part.parts > 1:
        line += f" --part {part.number}/{part.parts}"
    if part.parts > 1 or not old:
        line += f" --began-at {start - old * STEP_S:.3f}"
    time.sleep(max(0, start - options.prepare - time.time()))

    def replies(line: str) -> Iterator[Json]:
        with command(site, line, deadline) as child:
            yield from (json.loads(text) for text in child.stdout or [] if text.startswith("{"))

    def watch() -> list[Look]:
        time.sleep(max(0, start - time.time()))
        each = replies(f"watch {name}") if options.watch and seen.is_watched else []
        return [Look(time.time(), site.cpu_seconds(), it) for it in each if "state" in it]

    seen = Seen(part.job, part.job_ranks, is_watched=part.number == 0)
    with ThreadPoolExecutor(1) as pool, command(site, line, deadline) as generator:
        assert generator.stdout
        lines = map(shown_if_error, generator.stdout)
        epoch = next((float(text.split()[-1]) for text in lines if "Unix time" in text), None)
        if epoch is None:
            seen.upload_failed = True
            return seen
        looks, said = pool.submit(watch), "".join(lines)
        sealed = re.search(r"Sealed ([\d.]+) s", said)
        seen.sealed_s = float(sealed[1]) if sealed else inf
        seen.upload_failed = not sealed and bool(re.search("^error", said, re.MULTILINE))
        seen.client_lag_s = max(map(int, re.findall(r"(\d+) s behind", said)), default=0)
        if not seen.is_watched:
            return seen
        origins = [it.get("origin") or {} for it in replies(f"why {name} --step {hang}")]
        is_right = [it.get("rank") for it in origins] == [RANK if options.hang else None]
        why_at = time.time() if is_right else inf
        steps = [step for it in replies(f"steps {name}") for step in it.get("steps", [])]
    ends = [(step["start_ns"] + step["duration_ns"]) / 1e9 for step in steps]
    # If the trace was not built in time, its plan is within half a second.
    planned = accumulate(STEP_S + stalls.get(step, 0) for step in range(hang + LAST_STEPS))
    ends = [epoch + it for it in ends or planned]
    seen.why_s = why_at - ends[-1]
    judge(seen, looks.result(), ends, *([epoch, *ends][step] for step in (slow, hang)))
    return seen


def judge(seen: Seen, looks: list[Look], ends: list[float], slow_at: float, hang_at: float) -> None:
    """`ends` has the time of day at which each step ended."""
    firsts = {look.reply["step"]: look for look in reversed(looks) if look.reply["step"]}
    answers = sorted(firsts.values(), key=lambda look: look.at)

    def age_s(at: float) -> float:
        shown = answers[: bisect(answers, at, key=lambda look: look.at)]
        return at - ends[shown[-1].reply["step"]] if shown else inf

    def is_false(look: Look) -> bool:
        blamed = [ranks for ranks in look.faults() + look.hung() if ranks]
        return any(ranks != [RANK] or look.at < slow_at for ranks in blamed)

    # The hang is a stall of the same rank, and must not pass for the slow steps before it.
    slow = [it.at for it in looks if [RANK] in it.faults(before=bisect(ends, hang_at))]
    seen.slow_s = min(slow, default=inf) - slow_at
    seen.hang_s = min((it.at for it in looks if [RANK] in it.hung()), default=inf) - hang_at
    seen.false_alarms = sum(map(is_false, looks))
    seen.fell_silent = any(it.reply["state"] == "silent" and it.reply["step"] for it in looks)
    notes = " ".join(note for look in looks for note in look.reply["notes"])
    seen.was_told_of_lag = "is busy" in notes or "findings lag" in notes
    seen.ages_s = [round(age_s(at), 2) for at in range(ceil(slow_at), ceil(hang_at))]
    new = [look for look in answers if slow_at < look.at < hang_at]
    if len(new) > 1:
        seen.cores = (new[-1].cpu_s - new[0].cpu_s) / (new[-1].at - new[0].at)


def job_sizes(jobs: int, ranks: int) -> list[int]:
    weights = [1 / (job + 1) for job in range(jobs)]
    sizes: list[int] = []
    for job, weight in enumerate(weights):
        fair = round((ranks - sum(sizes)) * weight / sum(weights[job:]))
        sizes.append(min(max(8, fair), LARGEST))
    return sizes


def share_of(sizes: list[int], client: int, clients: int) -> list[Part]:
    most = inf if clients == 1 else max(HOST_RANKS, LARGEST_PART * sum(sizes) / clients)
    counts = [max(1, ceil(ranks / most)) for ranks in sizes]
    parts = [
        Part(job, ranks, number, count)
        for job, (ranks, count) in enumerate(zip(sizes, counts, strict=True))
        for number in range(count)
    ]
    shares: list[list[Part]] = [[] for _ in range(clients)]
    loads = [0.0] * clients
    for part in sorted(parts, key=lambda part: -part.ranks):
        lightest = loads.index(min(loads))
        shares[lightest].append(part)
        loads[lightest] += part.ranks
    return shares[client]


def common_start(site: Cluster, options: argparse.Namespace, client: int) -> float:
    """The first client stores a trace, and all go by the time at which it did."""
    name = f"start{options.seed}"
    if client == 0:
        site.call(f"generate ring --name {name} --ranks 2 --steps 1")
    for _ in range(120):
        with command(site, f"traces {name}", time.time() + 30) as child:
            said = child.communicate()[0]
        if child.returncode == 0:
            stored = datetime.fromisoformat(json.loads(said)["recorded_at"]).timestamp()
            if time.time() > stored + options.prepare:
                raise SystemExit(f"the jobs of seed {options.seed} have begun; use another --seed")
            return stored + 2 + float(options.prepare)
        time.sleep(0.5)
    raise SystemExit("the first share has not begun")


def cpu_ticks() -> tuple[int, int]:
    """This machine's idle ones, and all."""
    ticks = [int(it) for it in Path("/proc/stat").read_text().split(maxsplit=9)[1:9]]
    return ticks[3] + ticks[4], sum(ticks)


def play(options: argparse.Namespace) -> Share:
    client, clients = map(int, options.share.split("/"))
    parts = share_of(job_sizes(options.jobs, options.ranks), client, clients)
    servers: AbstractContextManager[Cluster] = cluster(options, options.servers, options.threads)
    if os.environ.get("RIPPLECAST_URL"):
        servers = nullcontext(Cluster(options.binary, dict(os.environ), []))
    with servers as site, ThreadPoolExecutor(len(parts) + 1) as pool:
        is_recorded = client == 0 and options.load
        with recording(site.environment, 1000) if is_recorded else nullcontext() as made:
            start = common_start(site, options, client)
            print(f"The jobs begin at Unix time {start:.0f}.", flush=True)
            jobs = [pool.submit(follow, site, options, part, start) for part in parts]
            if options.kill:
                victim = site.pids.pop(random.Random(options.seed).randrange(len(site.pids)))
                delay = start + options.calm + 20 - time.time()
                Timer(delay, os.kill, (victim, signal.SIGKILL)).start()
            length_s = options.calm + max(options.slow_steps, LAST_STEPS) * STEP_S
            marks = []
            for elapsed in (min(3 * START_S, length_s / 2), length_s):
                time.sleep(max(0, start + elapsed - time.time()))
                marks.append((time.monotonic(), *cpu_ticks()))
            seen = [job.result() for job in jobs]
        (first, idle, ticks), (last, idle_then, ticks_then) = marks
        if made:
            load.report(made, first, last, "//127.0.0." in site.environment["RIPPLECAST_URL"])
    print(f"Seed {options.seed}. The clients took {children_cpu_seconds():.0f} CPU s.")
    return Share(seen, 1 - (idle_then - idle) / max(1, ticks_then - ticks))


def report(shares: list[Share], options: argparse.Namespace) -> None:
    parts = [it for share in shares for it in share.seen]
    jobs = {it.job: it for it in parts if it.is_watched}
    for part in (it for it in parts if it.job in jobs):
        job = jobs[part.job]
        job.sealed_s = max(job.sealed_s, part.sealed_s)
        job.client_lag_s = max(job.client_lag_s, part.client_lag_s)
    seen = list(jobs.values())
    busy = sorted(share.busy for share in shares)
    print(f"Clients' machines: {busy[0]:.0%} to {busy[-1]:.0%} busy")
    print(f"Uploads that failed: {sum(it.upload_failed for it in parts)}")
    if not seen:
        return
    sizes = [it.ranks for it in seen]
    print(f"{len(seen)} jobs of {min(sizes)} to {max(sizes)} ranks, {sum(sizes)} in all")
    measures: list[tuple[str, list[tuple[float, int]]]] = [
        ("Slow rank named after", [(it.slow_s, it.ranks) for it in seen if options.slow_steps]),
        ("Hang named after", [(it.hang_s, it.ranks) for it in seen if options.hang]),
        ("Age of the answer", [(age, it.ranks) for it in seen for age in it.ages_s]),
        ("From the end to the seal", [(it.sealed_s, it.ranks) for it in seen]),
        ("From the end to a right `why`", [(it.why_s, it.ranks) for it in seen]),
        ("The generators' own lag", [(it.client_lag_s, it.ranks) for it in seen]),
    ]
    for what, waits in measures:
        if waits:
            at = (0.5, 0.95, 0.99, 1)
            middle, high, higher, worst = (sorted(waits)[ceil(len(waits) * it) - 1] for it in at)
            print(
                f"{what}: median {middle[0]:.1f} s, 95% {high[0]:.1f} s, 99% {higher[0]:.1f} s, "
                f"worst {worst[0]:.1f} s with {worst[1]} ranks"
            )
    widest = sorted(seen, key=lambda it: -it.ranks)[:5]
    each = (f"{it.ranks}: {it.slow_s:.0f}, {it.hang_s:.0f}, {it.client_lag_s}" for it in widest)
    print(f"The widest jobs' slow rank, hang and lag in s: {'; '.join(each)}")
    print(f"Looks with a false alarm: {sum(it.false_alarms for it in seen)}")
    print(f"Jobs that were sealed, with every chunk: {sum(it.sealed_s < inf for it in seen)}")
    print(f"Jobs that fell silent: {sum(it.fell_silent for it in seen)}")
    print(f"Jobs whose watchers were told of a lag: {sum(it.was_told_of_lag for it in seen)}")
    if cores := max(it.cores for it in seen):
        print(f"Servers: {cores:.2f} cores")


def read_share(file: Path) -> Share:
    saved = json.loads(file.read_text())
    return Share([Seen(**it) for it in saved["seen"]], saved["busy"])


def main() -> None:
    parser = arguments(__doc__)
    parser.add_argument("--jobs", type=int, default=200)
    parser.add_argument("--minutes", type=float, default=0)
    parser.add_argument("--calm", type=float, default=40, help="paced seconds before the fault")
    parser.add_argument("--slow-steps", type=int, default=150)
    parser.add_argument("--hang", type=float, default=45, help="seconds")
    parser.add_argument("--prepare", type=float, default=10, help="seconds for hosts to connect")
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
    shares = [read_share(file) for file in options.report] if options.report else [play(options)]
    if options.save:
        options.save.write_text(json.dumps(asdict(shares[0])))
    report(shares, options)


if __name__ == "__main__":
    main()
