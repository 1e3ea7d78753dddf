"""A rank that is twice as slow for just one deal is not named, if the job's work fell as much.

Loads of 16 ranks are dealt every 30 steps, and are 6% less in steps 60 to 89, in which rank 3 is
twice as slow. In the control the total stays.
"""

import random

from kit import MS, lockstep, main


def check(home, control):
    draw, loads = random.Random(1), []
    for at in range(6):
        deal = [draw.lognormvariate(0, 0.06) for _ in range(16)]
        total = 16 * (0.94 if at == 2 and not control else 1)
        loads.append([total * it / sum(deal) for it in deal])
    loads[2][3] *= 2

    def work(rank, step):
        return [("work", 10 * MS * loads[step // 30][rank] * draw.gauss(1, 0.005))]

    home.table("job", lockstep(16, 180, work))
    found = home.json("diagnose", "job")
    is_named = any(it["kind"] == "slow" and 3 in it["ranks"] for it in found["findings"])
    is_known = "No rank stands out" in found["answer"]
    return is_named, is_known, "rank 3 to be slow", found["answer"]


main(check)
