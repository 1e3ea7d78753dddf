"""A rank that is lighter than its peers, and alone is slowed to about their pace, is not named.

Rank 5 of 16 is 22% slower in steps 30 to 89. It has 85% of the others' work, and in the control as
much as they have.
"""

import random

from kit import MS, lockstep, main


def check(home, control):
    draw = random.Random(1)

    def work(rank, step):
        load = 0.85 if rank == 5 and not control else 1
        pace = 1.22 if rank == 5 and 30 <= step < 90 else 1
        return [("work", 10 * MS * draw.gauss(1, 0.002) * load * pace)]

    home.table("job", lockstep(16, 100, work))
    findings = home.json("diagnose", "job")["findings"]
    named = [
        (it["ranks"], it["first_step"], it["last_step"]) for it in findings if it["kind"] == "slow"
    ]
    is_known = named in ([], [([5], 0, 99)])
    return named == [([5], 30, 89)], is_known, "rank 5 to be slow in steps 30 to 89", named


main(check)
