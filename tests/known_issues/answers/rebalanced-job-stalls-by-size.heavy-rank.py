"""A rank that always has more work gets its larger shares of the deals as a second fault.

Eight ranks' work is dealt out anew every 50 steps. In the control no rank always has more.
"""

import random

from kit import MS, lockstep, main


def check(home, control):
    most = 0
    for seed in range(6):
        draw, loads = random.Random(seed), []
        for _ in range(12):
            deal = [draw.lognormvariate(0, 0.08) for _ in range(8)]
            loads.append([8 * load / sum(deal) for load in deal])
            loads[-1][0] += 0 if control else 0.6

        def work(rank, step, loads=loads, draw=draw):
            return [("work", loads[step // 50][rank] * draw.gauss(1, 0.01) * 100 * MS)]

        home.table(f"job{seed}", lockstep(8, 600, work))
        findings = home.json("diagnose", f"job{seed}")["findings"]
        faults = [it for it in findings if it["kind"] in ("slow", "recurring")]
        most = max(most, sum(it["ranks"] == [0] for it in faults))
    return most <= 1, most > 1, "one finding for rank 0 at most", most


main(check)
