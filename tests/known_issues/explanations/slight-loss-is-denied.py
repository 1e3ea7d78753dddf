"""Two of ten ranks are 1.9% slower throughout, and `diagnose` says that under 1% was lost."""

from collections.abc import Iterator

from kit import HEADER, ask, conclude

USUAL_NS, SLOW_NS = 10_000_000, 10_190_000


def rows() -> Iterator[str]:
    yield HEADER
    for rank in range(10):
        now = 0
        for step in range(40):
            end = now + (SLOW_NS if rank in (2, 3) else USUAL_NS)
            yield f"{rank},{rank},{step},compute,work,{now},{end},,,,,\n"
            now += SLOW_NS + 5_000
            yield f"{rank},{rank},{step},allreduce,sum,{end},{now},,,0,8,\n"


answer = ask(rows(), "diagnose")["answer"]
conclude("under 1%" not in answer, "no claim that under 1% was lost", answer)
