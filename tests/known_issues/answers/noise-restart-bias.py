"""Restarts of periodic noise miss their 1% if only a mend locks the steps on to its period.

`--shorten` makes even steps of 125 ms take 25 ms. Rank 0 then has 0.7 ms to spare, and a detour of
1 ms every 50.1 ms. The control makes the same steps with `--slow-compute`.
"""

from kit import MS, US, lockstep, main, ms

SEEDS = 64


def check(home, control):
    def work(rank, _step):
        return [("work", 5 * (25 * MS - (700 * US if rank == 0 else 0)))]

    home.table("loop", lockstep(4, 8000, work, 2 * US))
    faster = ["--slow-compute", "by=-80%"] if control else ["--shorten", "by=80%"]
    quiet_ns = home.json("run", "loop", *faster)["total_ns"]

    def added_ns(*clock):
        noise = ["--jitter", "rank=0,detour=1ms,period=50.1ms", "--seeds", SEEDS, *clock]
        variants = home.json("run", "loop", *faster, *noise)["variants"]
        return sum(it["total_ns"] - quiet_ns for it in variants) / SEEDS

    usual_ns, exact_ns = added_ns(), added_ns("--noise-clock", "exact")
    error = usual_ns / exact_ns - 1
    return (
        abs(error) <= 0.01,
        0.3 < error < 0.6,
        f"noise to add {ms(exact_ns)} as with the exact clock, within 1%",
        f"{ms(usual_ns)} ({error:+.1%})",
    )


main(check)
