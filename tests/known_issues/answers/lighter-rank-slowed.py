"""Two light ranks of a node that are slowed to about their peers' pace are not told rightly.

Ranks 5 and 6 of 16 are 22% slower in steps 30 to 89. They have 85% of the others' work, and in the
control as much.
"""

import random

from kit import MS, lockstep, main


def check(home, control):
    draw = random.Random(1)

    def work(rank, step):
        load = 0.85 if rank in (5, 6) and not control else 1
        pace = 1.22 if rank in (5, 6) and 30 <= step < 90 else 1
        return [("work", 10 * MS * draw.gauss(1, 0.002) * load * pace)]

    home.table("job", lockstep(16, 100, work))
    findings = home.json("diagnose", "job")["findings"]
    named = [
        (it["ranks"], it["first_step"], it["last_step"]) for it in findings if it["kind"] == "slow"
    ]
    is_known = named in ([], [([5, 6], 0, 99)])
    return named == [([5, 6], 30, 89)], is_known, "both to be slow in steps 30 to 89", named


main(check)
