"""Rank 2 loses 30 ms 40 times in start-up, and 3 s in a step. The first is given both gains.

In the control it loses as much at once.
"""

import random

import kit
from kit import MS


def check(home, control):
    draw = random.Random(1)
    lost = {420: 3000} | ({10: 1200} if control else dict.fromkeys(range(0, 400, 10), 30))

    def work(rank, step):
        return [("work", MS * (10 * draw.gauss(1, 0.003) + (rank == 2) * lost.get(step, 0)))]

    rows = [it.split(",") for it in kit.lockstep(8, 440, work)]
    for row in rows:
        row[2] = "" if int(row[2]) < 400 else row[2]
    home.table("t", [",".join(row) for row in rows])
    found = home.json("diagnose", "t")["findings"]
    own = next(it for it in found if it["ranks"] == [2] and it["first_step"] is None)
    got = f"{kit.ms(own['gain_ns'])} for: {own['text']}"
    return own["gain_ns"] < 1500 * MS, own["gain_ns"] > 3000 * MS, "a gain of 1,200 ms", got


kit.main(check)
