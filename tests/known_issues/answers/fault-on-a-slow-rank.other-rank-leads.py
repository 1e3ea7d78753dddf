"""A rank that becomes the slowest has a smaller gain than before, and an unchanged rank leads.

Ranks 3 and 5 are 50% and 80% slower, and rank 3 becomes 95% slower.
In the control, rank 5 is not slow.
"""

from kit import main, ms


def gain_ns(found, rank):
    slow = (it for it in found["findings"] if it["kind"] == "slow")
    return sum(it["gain_ns"] for it in slow if rank in it["ranks"])


def check(home, control):
    other = 1 if control else 1.8
    before = home.diagnose_loads("before", [1, 1, 1, 1.5, 1, other])
    after = home.diagnose_loads("after", [1, 1, 1, 1.95, 1, other])
    cost_ns = after["total_ns"] - before["total_ns"]
    first = after["findings"][0]["ranks"]
    return (
        3 in first,
        first == [5] and abs(gain_ns(after, 3) / cost_ns - 1) < 0.1,
        "the first finding to name rank 3, which is now the slowest",
        f"{first}, and rank 3's gain goes from {ms(gain_ns(before, 3))} to {ms(gain_ns(after, 3))}",
    )


main(check)
