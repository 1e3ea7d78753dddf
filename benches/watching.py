#!/usr/bin/env python3
"""How soon `watch` names a fault, in many paced jobs of unequal size, while a server is killed.

In each job one rank turns slow by 5% of a step, and later hangs for 45 s. --ranks is the sum.
"""

import json
import os
import random
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from math import inf

from cluster import Cluster, arguments, cluster

STEP_S = 0.4218
# Rank 0 is among the busiest, and early by up to 2 ms. Others have up to 17 ms to spare.
RANK = 0
SLOWER_S = 0.05 * STEP_S + 0.002
SLOW_STEPS = 150


@dataclass
class Seen:
    slow_s: float = inf
    hang_s: float = inf
    false_alarms: int = 0
    ages_s: list[float] = field(default_factory=list)


def follow(site: Cluster, name: str, ranks: int, seed: int) -> Seen:
    draw = random.Random(seed)
    time.sleep(draw.uniform(0, 10))
    rank, slow = RANK, draw.randrange(60, 150)
    hang = slow + SLOW_STEPS
    stalls = [(step, SLOWER_S) for step in range(slow, hang)] + [(hang, 45)]
    job = f"generate ocean --pace --name {name} --ranks {ranks} --steps {hang + 20} --seed {seed}"
    job += "".join(f" --stall rank={rank},step={step},for={s * 1e3:.0f}ms" for step, s in stalls)

    def start(line: str) -> subprocess.Popen[str]:
        words = [str(site.binary), "--json", *line.split()]
        return subprocess.Popen(
            words,
            env=site.environment,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            text=True,
        )

    generator, seen = start(job), Seen()
    slow_at = time.monotonic() + slow * STEP_S
    hang_at = slow_at + SLOW_STEPS * (STEP_S + SLOWER_S)
    time.sleep(5)
    for line in start(f"watch {name}").stdout or []:
        look, now = json.loads(line), time.monotonic()
        faults = [it for it in look["findings"] if it["kind"] in ("slow", "recurring", "stall")]
        if any(fault["ranks"] == [rank] for fault in faults):
            seen.slow_s = min(seen.slow_s, now - slow_at)
        if look["stuck"] and look["stuck"]["ranks"] == [rank]:
            seen.hang_s = min(seen.hang_s, now - hang_at)
        seen.false_alarms += any(it["ranks"] != [rank] for it in [*faults, look["stuck"]] if it)
        if look["state"] == "running" and look["snapshot"] and now < hang_at:
            seen.ages_s.append(look["age_ns"] / 1e9)
    generator.communicate()
    return seen


def main() -> None:
    parser = arguments(__doc__)
    parser.add_argument("--jobs", type=int, default=200)
    parser.add_argument("--servers", type=int, default=4)
    parser.add_argument("--threads", type=int)
    options = parser.parse_args()
    weights = [1 / (job + 1) for job in range(options.jobs)]
    sizes = [max(8, round(options.ranks * weight / sum(weights))) for weight in weights]
    with (
        cluster(options, options.servers, options.threads) as site,
        ThreadPoolExecutor(options.jobs) as pool,
    ):
        jobs = [
            pool.submit(follow, site, f"job{job}", ranks, options.seed + job)
            for job, ranks in enumerate(sizes)
        ]
        time.sleep(60)
        os.kill(random.Random(options.seed).choice(site.pids), signal.SIGKILL)
        seen = [job.result() for job in jobs]
    print(f"{options.jobs} jobs of {min(sizes)} to {max(sizes)} ranks, seed {options.seed}")
    for what, seconds in [
        ("Slow rank named after", sorted(it.slow_s for it in seen)),
        ("Hang named after", sorted(it.hang_s for it in seen)),
        ("Age of a new answer", sorted(age for it in seen for age in it.ages_s)),
    ]:
        middle, high = seconds[len(seconds) // 2], seconds[len(seconds) * 95 // 100]
        print(f"{what}: median {middle:.1f} s, 95% {high:.1f} s, worst {seconds[-1]:.1f} s")
    print(f"Looks that named another rank: {sum(it.false_alarms for it in seen)}")


if __name__ == "__main__":
    main()
