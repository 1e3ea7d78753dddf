"""A job of one epoch that deals its loads out anew once has many stalls.

Twelve ranks swap loads of 10 to 12.75 ms after 3,000 of 6,000 equal steps, and one stalls once.
In the control they swap them every 2,000.
"""

import random

from kit import MS, lockstep, main, ms


def check(home, control):
    draw, blocks, deal = random.Random(1), 30, 2000 if control else 3000

    def work(rank, step):
        load = 10 + (5 * rank + 7 * (step // deal)) % 12 / 4 + 30 * ((rank, step) == (3, 2000))
        ns = load * draw.gauss(1, 0.01) * MS / blocks
        return [(f"a{block}", ns) for block in range(blocks)]

    home.table("job", lockstep(12, 6000, work))
    stalls, found = home.json("stalls", "job")["found"], home.json("diagnose", "job")
    slow = sorted(
        {rank for it in found["findings"] if it["kind"] == "slow" for rank in it["ranks"]}
    )
    return (
        1 <= stalls < 10 and not slow,
        stalls > 1000,
        "one stall, 30 ms lost, and no slow rank",
        f"{stalls} stalls, {ms(found['lost_ns'])} lost, and slow ranks {slow}",
    )


main(check)
