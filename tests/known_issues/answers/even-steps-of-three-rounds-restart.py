"""Periodic noise restarts on even steps of many unequal rounds, and adds too much time.

512 ranks do 600 rounds of work and an allreduce, which rank 0 leads by 0.7 ms. Each step has the
same 23 rounds of 49 or 98 ms. In the control, all last 49 ms.
"""

import random
from statistics import mean

from kit import MS, US, lockstep, main, ms

RANKS, ROUNDS, STEP_ROUNDS = 512, 600, 23


def rows(rounds_ms):
    def work(rank, turn):
        return [("work", rounds_ms[turn % STEP_ROUNDS] * MS - (705 if rank else 5) * US)]

    for row in lockstep(RANKS, ROUNDS, work, 5 * US):
        rank, node, turn, rest = row.split(",", 3)
        yield f"{rank},{node},{int(turn) // STEP_ROUNDS},{rest}"


def check(home, control):
    draw = random.Random(1)
    rounds_ms = [49 if control else draw.choice([49, 49, 98]) for _ in range(STEP_ROUNDS)]
    recorded_ns = home.table("t", rows(rounds_ms))["total_ns"]

    def added_ns(clock):
        noise = ["--jitter", "detour=1ms,period=57ms", "--seeds", 32, "--noise-clock", clock]
        variants = home.json("run", "t", *noise)["variants"]
        return mean(it["total_ns"] for it in variants) - recorded_ns

    restarted, exact = added_ns("restarted"), added_ns("exact")
    error = restarted / exact - 1
    return (
        abs(error) < 0.01,
        0.01 <= error < 0.04,
        f"within 1% of {ms(exact)} added",
        f"{ms(restarted)} ({error:+.1%})",
    )


main(check)
