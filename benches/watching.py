#!/usr/bin/env python3
"""How soon `watch` names a fault in paced jobs of unequal size, and what their snapshots cost.

Each job is --minutes old when it is first watched. One rank then turns slow by 5% of a step, and
later hangs for 45 s. `why` is asked about that once the job has ended. --ranks is the sum, and a
rank makes 167 events a second. With RIPPLECAST_URL it uses that cluster, and has no CPU times.

    watching.py --jobs 1 --ranks 4096 --minutes 60    # against --minutes 5
    watching.py --jobs 100 --ranks 60000 --servers 4 --kill
    watching.py --jobs 200 --ranks 720000 --share 0/8  # on each of 8 clients
"""

import argparse
import json
import os
import random
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, nullcontext
from dataclasses import dataclass
from math import inf

from cluster import Cluster, Json, arguments, cluster

STEP_S = 0.4218
# Rank 0 is among the busiest, and early by up to 2 ms. Others have up to 17 ms to spare.
RANK = 0
SLOWER_S = 0.05 * STEP_S + 0.002
SLOW_STEPS = 150
HANG_S = 45
LAST_STEPS = 40
LARGEST = 65536


@dataclass
class Look:
    at: float
    cpu_s: float
    reply: Json

    def faults(self) -> list[list[int]]:
        kinds = ("slow", "recurring", "stall")
        return [it["ranks"] for it in self.reply["findings"] if it["kind"] in kinds]


@dataclass
class Seen:
    slow_s: float
    hang_s: float
    why_s: float
    false_alarms: int
    ages_s: list[float]
    # Of all servers, while its rank was slow.
    cores: float
    snapshot_cpu_s: float


def follow(site: Cluster, options: argparse.Namespace, job: int, ranks: int) -> Seen:
    draw, name = random.Random(options.seed + job), f"job{options.seed}-{job}"
    time.sleep(draw.uniform(0, 10) if options.jobs > 1 else 0)
    calm = round(options.calm / STEP_S * draw.uniform(1, 1.5))
    slow = round(60 * options.minutes / STEP_S) + calm
    hang = slow + SLOW_STEPS
    stalls = [(step, SLOWER_S) for step in range(slow, hang)] + [(hang, HANG_S)]
    line = f"generate ocean --name {name} --ranks {ranks} --steps {hang + LAST_STEPS}"
    line += f" --seed {options.seed + job}"
    line += f" --pace-last {(calm + SLOW_STEPS + LAST_STEPS) * STEP_S:.0f}s"
    line += "".join(f" --stall rank={RANK},step={step},for={s * 1e3:.0f}ms" for step, s in stalls)

    def start(line: str) -> subprocess.Popen[str]:
        return subprocess.Popen(
            [str(site.binary), "--json", *line.split()],
            env=site.environment,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            text=True,
        )

    def watch() -> None:
        while not looks and generator.poll() is None:
            time.sleep(3)
            for text in start(f"watch {name}").stdout or []:
                if "state" in (reply := json.loads(text)):
                    looks.append(Look(time.monotonic(), site.cpu_seconds(), reply))

    generator = start(line)
    looks: list[Look] = []
    with ThreadPoolExecutor(1) as pool:
        watching = pool.submit(watch)
        generator.communicate()
        why = json.loads(start(f"why {name} --step {hang}").communicate()[0])
        why_at = time.monotonic() if (why.get("origin") or {}).get("rank") == RANK else inf
        watching.result()
    return judge(looks, hang, why_at)


def judge(looks: list[Look], hang: int, why_at: float) -> Seen:
    """The upload of a job's past takes an unknown time, so its clock is read from the looks."""
    stuck = [(look.at, look.reply["stuck"]) for look in looks if look.reply["stuck"]]
    named = [(at, it["for_ns"] / 1e9) for at, it in stuck if it["ranks"] == [RANK]]
    if not named:
        return Seen(inf, inf, inf, 0, [], 0, 0)
    # A snapshot's last step ended up to a step before its age, and the earlier time is taken.
    before = [it for it in looks if it.reply["step"] and it.reply["step"] < hang - 1][-1:]
    ends = [(it.at - it.reply["age_ns"] / 1e9, hang - it.reply["step"] - 2) for it in before]
    guesses = [at + steps * (STEP_S + SLOWER_S) for at, steps in ends]
    hang_at = min(guesses + [at - for_s for at, for_s in named])
    slow_at = hang_at - SLOW_STEPS * (STEP_S + SLOWER_S)
    firsts = {look.reply["snapshot"]: look for look in reversed(looks)}
    new = sorted((it for it in firsts.values() if slow_at < it.at < hang_at), key=lambda it: it.at)
    new = [look for look in new if look.reply["snapshot"]]
    cpu_s = new[-1].cpu_s - new[0].cpu_s if new else 0
    blamed = [ranks for look in looks for ranks in look.faults()] + [it["ranks"] for _, it in stuck]
    return Seen(
        slow_s=min((it.at for it in looks if [RANK] in it.faults()), default=inf) - slow_at,
        hang_s=named[0][0] - hang_at,
        why_s=why_at - (hang_at + HANG_S + (LAST_STEPS - 1) * STEP_S),
        false_alarms=sum(ranks != [RANK] for ranks in blamed),
        ages_s=[look.reply["age_ns"] / 1e9 for look in new] or [inf],
        cores=cpu_s and cpu_s / (new[-1].at - new[0].at),
        snapshot_cpu_s=cpu_s and cpu_s / (len(new) - 1),
    )


def main() -> None:
    parser = arguments(__doc__)
    parser.add_argument("--jobs", type=int, default=200)
    parser.add_argument("--minutes", type=float, default=0)
    parser.add_argument("--calm", type=float, default=40, help="paced seconds before the fault")
    parser.add_argument("--share", default="0/1", help="play only one in so many of the jobs")
    parser.add_argument("--servers", type=int, default=4)
    parser.add_argument("--threads", type=int)
    parser.add_argument("--kill", action="store_true", help="a local server, as the faults begin")
    options = parser.parse_args()
    weights = [1 / (job + 1) for job in range(options.jobs)]
    sizes: list[int] = []
    for job, weight in enumerate(weights):
        fair = round((options.ranks - sum(sizes)) * weight / sum(weights[job:]))
        sizes.append(min(max(8, fair), LARGEST))
    first, clients = map(int, options.share.split("/"))
    servers: AbstractContextManager[Cluster] = cluster(options, options.servers, options.threads)
    if os.environ.get("RIPPLECAST_URL"):
        servers = nullcontext(Cluster(options.binary, dict(os.environ), []))
    with servers as site, ThreadPoolExecutor(options.jobs) as pool:
        own = range(first, options.jobs, clients)
        jobs = [pool.submit(follow, site, options, job, sizes[job]) for job in own]
        if options.kill:
            time.sleep(options.calm + 20)
            victim = random.Random(options.seed).randrange(len(site.pids))
            os.kill(site.pids.pop(victim), signal.SIGKILL)
        seen = [job.result() for job in jobs]
    print(f"{options.jobs} jobs of {min(sizes)} to {max(sizes)} ranks, seed {options.seed}")
    for what, seconds in [
        ("Slow rank named after", sorted(it.slow_s for it in seen)),
        ("Hang named after", sorted(it.hang_s for it in seen)),
        ("Age of a new answer", sorted(age for it in seen for age in it.ages_s)),
        ("From the end to a right `why`", sorted(it.why_s for it in seen)),
    ]:
        middle, high = seconds[len(seconds) // 2], seconds[len(seconds) * 95 // 100]
        print(f"{what}: median {middle:.1f} s, 95% {high:.1f} s, worst {seconds[-1]:.1f} s")
    print(f"Findings and alarms that named another rank: {sum(it.false_alarms for it in seen)}")
    if cores := max(it.cores for it in seen):
        each = f", {seen[0].snapshot_cpu_s:.2f} CPU s a snapshot" if options.jobs == 1 else ""
        print(f"Servers: {cores:.2f} cores{each}")


if __name__ == "__main__":
    main()
