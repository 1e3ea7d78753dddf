"""A rank that is lighter than its peers, and is slowed to about their pace, is not named.

Ranks 4 to 7 of 16 are 20% slower in steps 30 to 89. Rank 5 has 85% of the others' work, and in the
control as much as they have.
"""

import random

from kit import MS, lockstep, main


def check(home, control):
    draw = random.Random(1)

    def work(rank, step):
        load = 0.85 if rank == 5 and not control else 1
        pace = 1.2 if 4 <= rank < 8 and 30 <= step < 90 else 1
        return [("work", 10 * MS * draw.gauss(1, 0.01) * load * pace)]

    home.table("job", lockstep(16, 100, work))
    findings = home.json("diagnose", "job")["findings"]
    named = sorted(rank for it in findings if it["kind"] == "slow" for rank in it["ranks"])
    return named == [4, 5, 6, 7], named == [4, 6, 7], "ranks 4 to 7 to be called slow", named


main(check)
