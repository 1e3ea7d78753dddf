"""Ranks 8..23 of 64 turn slow in step 60, but set the length of only some of the later steps.

Under a travelling wave they pass its crest by 30% in turn, and are not named. Under a load that is
drawn anew in each step they are 20% slower, and are called slow throughout, at half their cost.
"""

import math
import random
from collections.abc import Callable, Iterator

from kit import HEADER, ask, conclude

RANKS, STEPS, FIRST_SLOW, SLOW = 64, 120, 60, range(8, 24)
HEAVIEST_NS = 10_000_000


def rows(loads_ns: list[list[int]]) -> Iterator[str]:
    yield HEADER
    for rank in range(RANKS):
        now = 0
        for step, own in enumerate(loads_ns):
            end = now + own[rank]
            yield f"{rank},{rank // 4},{step},compute,work,{now},{end},,,,,\n"
            now += max(own) + 5_000
            yield f"{rank},{rank // 4},{step},allreduce,sum,{end},{now},,,0,8,\n"


def is_named(load: Callable[[int, int], float], factor: float) -> bool:
    """Whether some fault is of those ranks, and none is dated long before they turned slow."""

    def load_ns(rank: int, step: int) -> int:
        is_slow = rank in SLOW and step >= FIRST_SLOW
        return round(HEAVIEST_NS * load(rank, step) * (factor if is_slow else 1))

    loads_ns = [[load_ns(rank, step) for rank in range(RANKS)] for step in range(STEPS)]
    findings = ask(rows(loads_ns), "diagnose")["findings"]
    faults = [it for it in findings if it["kind"] in ("slow", "recurring")]
    firsts = [it["first_step"] or 0 for it in faults if set(it["ranks"]) <= set(SLOW)]
    return min(firsts, default=0) >= FIRST_SLOW - 5


draw = random.Random(1)
named = {
    "wave": is_named(lambda rank, step: 0.7 + 0.3 * math.sin(math.tau * rank / 64 + step / 5), 1.3),
    "drawn": is_named(lambda _rank, _step: draw.uniform(0.4, 1), 1.2),
}
conclude(all(named.values()), f"slow ranks from step {FIRST_SLOW} on in both jobs", named)
