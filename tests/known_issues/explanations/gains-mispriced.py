"""Among under eight ranks, light ones that turn slow move the median, and pass for a slowdown.

Loads rise evenly from rank 0 to rank 5. Only ranks 0 and 1 change: they turn 30% slower in step 50.
"""

from collections.abc import Iterator

from kit import HEADER, ask, conclude

MS = 1_000_000
RANKS, STEPS, FIRST_SLOW = 6, 100, 50


def load_ns(rank: int, step: int) -> int:
    percent = 130 if rank < 2 and step >= FIRST_SLOW else 100
    return (30 + 2 * rank) * MS * percent // 100


def longest_ns(step: int) -> int:
    return max(load_ns(rank, step) for rank in range(RANKS))


def rows() -> Iterator[str]:
    yield HEADER
    for rank in range(RANKS):
        now = 0
        for step in range(STEPS):
            end = now + load_ns(rank, step)
            yield f"{rank},0,{step},compute,work,{now},{end},,,,,\n"
            now += longest_ns(step) + 5_000
            yield f"{rank},0,{step},allreduce,sum,{end},{now},,,0,8,\n"


cost_ns = (STEPS - FIRST_SLOW) * (longest_ns(FIRST_SLOW) - longest_ns(0))
faults = [it for it in ask(rows(), "diagnose")["findings"] if it["first_step"] == FIRST_SLOW]
conclude(
    4 * abs(max(it["gain_ns"] for it in faults) - cost_ns) <= cost_ns,
    f"a largest gain within 25% of {cost_ns // MS} ms",
    [(it["gain_ns"] // MS, it["text"]) for it in faults],
)
