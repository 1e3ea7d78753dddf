"""The heaviest rank of a small job that is balanced once is called slow, if few loads moved.

Two of eight ranks have loads of 8.5 and 11.5 ms in 100 of 300 steps. All others are of 10 ms.
The control is balanced from the start.
"""

import random

from kit import MS, lockstep, main

LOADS = [11.5, 8.5, 10, 10, 10, 10, 10, 10]


def check(home, control):
    draw = random.Random(1)

    def work(rank, step):
        load = LOADS[rank] if step < 100 and not control else 10
        return [("work", load * draw.gauss(1, 0.003) * MS)]

    home.table("job", lockstep(8, 300, work))
    findings = home.json("diagnose", "job")["findings"]
    slow = sorted({rank for it in findings if it["kind"] == "slow" for rank in it["ranks"]})
    return not slow, 0 in slow, "no slow rank", slow


main(check)
