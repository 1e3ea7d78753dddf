"""In a short job, the ranks under the crest of a travelling load are called always slow.

A wave of 12% goes half way round 32 ranks in 12 steps, and all ranks are equally fast.
In the control it goes round four times in 96 steps.
"""

import math
import random

from kit import MS, lockstep, main


def check(home, control):
    draw = random.Random(1)

    def load(rank, step):
        return 1 + 0.12 * math.sin(math.tau * (rank / 32 - step / 24))

    def work(rank, step):
        return [("work", 10 * MS * load(rank, step) * draw.gauss(1, 0.003))]

    home.table("job", lockstep(32, 96 if control else 12, work))
    slow = sorted(it["rank"] for it in home.json("stalls", "job")["slow_ranks"])
    is_known = all(load(rank, 6) > 1 for rank in slow)
    return not slow, is_known, "no rank that is always slow", slow


main(check)
