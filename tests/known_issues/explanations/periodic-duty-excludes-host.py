"""A sound host is excluded because its ranks have more work in 5 steps of every 50."""

import sys
from collections.abc import Iterator

from kit import HEADER, ask, conclude

MS = 1_000_000
CONTROL = "--control" in sys.argv


def rows() -> Iterator[str]:
    yield HEADER
    for rank in range(8):
        now = 0
        for step in range(200):
            most = 20 if step % 50 in range(20, 21 if CONTROL else 25) else 10
            end = now + MS * (most if rank < 2 else 10)
            yield f"{rank},cn{rank // 2},{step},compute,work,{now},{end},,,,,\n"
            now += most * MS + 20_000
            yield f"{rank},cn{rank // 2},{step},allreduce,sum,{end},{now},,,0,8,\n"


found = ask(rows(), "diagnose")
holds = not found["exclude"] or "more work" in str(found)
conclude(holds, "no host to exclude, or both readings", found["exclude"])
