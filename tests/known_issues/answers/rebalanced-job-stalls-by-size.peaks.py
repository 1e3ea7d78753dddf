"""A healthy job whose loads drift between deals has stalls where they peak.

Each of 16 ranks' loads drifts by up to 40%, up or down, and is evened out every 20 of 120 steps.
In the control the loads do not drift.
"""

import random

from kit import MS, lockstep, main


def check(home, control):
    draw = random.Random(1)
    slopes = [[0 if control else draw.uniform(-0.4, 0.4) for _ in range(16)] for _ in range(6)]

    def work(rank, step):
        load = 1 + slopes[step // 20][rank] * (step % 20) / 20
        return [("work", 10 * MS * load * draw.gauss(1, 0.01))]

    home.table("job", lockstep(16, 120, work))
    found = home.json("stalls", "job")
    steps = [it["step"] for it in found["stalls"]]
    return not steps, all(it % 20 >= 10 for it in steps), "no stalls", f"{found['found']}: {steps}"


main(check)
