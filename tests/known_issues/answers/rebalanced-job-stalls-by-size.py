"""The heaviest rank of a small job that is balanced once is called slow until then.

Eight ranks have loads of 8.5 to 11.5 ms in 100 of 300 steps, and of 10 ms in the others.
The control is balanced from the start.
"""

import random

from kit import MS, lockstep, main

LOADS = [11.5, 8.5, 10.2, 9.8, 10.3, 9.7, 10.1, 9.9]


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
