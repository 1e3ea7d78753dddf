"""A long job is balanced once, and later one rank is 40% slower for 500 steps. It is not named.

The control is balanced from the start.
"""

import random

from kit import MS, lockstep, main


def check(home, control):
    draw, blocks = random.Random(1), 190

    def work(rank, step):
        uneven = (5 * rank % 12 - 5.5) * 0.9 * (step < 1000 and not control)
        load = 10 + uneven + 4 * (rank == 5 and 2000 <= step < 2500)
        ns = load * draw.gauss(1, 0.01) * MS / blocks
        return [(f"a{block}", ns) for block in range(blocks)]

    home.table("job", lockstep(12, 3000, work))
    stalls = home.json("stalls", "job", "--steps", "2000..2499")["found"]
    findings = home.json("diagnose", "job")["findings"]
    is_named = any(it["kind"] == "slow" and 5 in it["ranks"] for it in findings)
    return (
        is_named and stalls > 0,
        not is_named and stalls == 0,
        "rank 5 to be slow, and stalls in its steps",
        f"{[(it['kind'], it['ranks']) for it in findings]}, and {stalls} stalls",
    )


main(check)
