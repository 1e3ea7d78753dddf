"""Beside periodic noise, a delay of 1 us in the last step moves the total by far more.

The delay makes the whole run keep one clock, which is another draw of the noise. So a finding's
flags do not give back its gain either. The control has random noise.
"""

import random

from kit import MS, US, lockstep, main

STEPS, DETOUR_NS = 3000, 100 * US


def check(home, control):
    draw = random.Random(1)
    home.table("job", lockstep(16, STEPS, lambda *_: [("work", draw.gauss(10, 0.05) * MS)]))
    noise = f"share=2%,detour={DETOUR_NS}ns" + ("" if control else ",pattern=periodic")

    def moved_ns(seed):
        run = ["run", "job", "--jitter", noise, "--seed", seed]
        delayed = home.json(*run, "--delay", f"for=1us,rank=0,step={STEPS - 1}")
        return delayed["total_ns"] - home.json(*run)["total_ns"]

    moved = [moved_ns(seed) for seed in range(4)]
    return (
        all(0 <= ns <= US + 2 * DETOUR_NS for ns in moved),
        all(abs(ns) < 30 * MS for ns in moved),
        "1 us to add that at most, or two detours more, under each of four seeds",
        f"{moved} ns",
    )


main(check)
