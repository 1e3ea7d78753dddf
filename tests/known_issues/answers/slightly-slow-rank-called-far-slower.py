"""A rank that never computes over 15% longer than its peers is said to compute far longer.

Rank 5 of 8 has 40% of the others' work in the first 25 of 100 steps. In the control it has not.
"""

import random
import re

from kit import MS, lockstep, main


def check(home, control):
    draw = random.Random(1)

    def work(rank, step):
        load = 1 if rank != 5 else 0.4 if step < 25 and not control else 1.15
        return [("work", 10 * MS * load * draw.gauss(1, 0.002))]

    home.table("job", lockstep(8, 100, work))
    found = home.json("diagnose", "job")["findings"]
    text = "; ".join(it["text"] for it in found)
    shares = [int(it) for it in re.findall(r"(\d+)% longer than its peers", text)]
    is_wrong = any(it > 20 for it in shares)
    is_named = any(it["kind"] == "slow" and it["ranks"] == [5] for it in found)
    return is_named and not is_wrong, is_wrong, "rank 5, about 15% longer than its peers", text


main(check)
