"""Every tenth step exchanges 8 bytes. That takes 30 ms on one link, and 20 us on seven others.

It costs 23% of the run. `why` calls the transfers work, and names no rank.
"""

import sys
from collections.abc import Iterator

from kit import HEADER, ask, conclude

MS = 1_000_000
SLOW_FROM = 30 if "--control" in sys.argv else 0


def rows() -> Iterator[str]:
    yield HEADER
    for rank in range(16):
        now, peer = 0, rank ^ 1
        for step in range(1, 61):
            cells, met = f"{rank},{rank},{step}", now + 10 * MS
            yield f"{cells},compute,work,{now},{met},,,,,\n"
            end = last = met
            if step % 10 == 0:
                last = met + (30 * MS if step >= SLOW_FROM else 20_000)
                end = last if rank in (2, 3) else met + 20_000
                yield f"{cells},irecv,out,{met},{met},{peer},,,8,1\n"
                yield f"{cells},isend,out,{met},{met},{peer},,,8,2\n"
                yield f"{cells},wait,out,{met},{end},,,,,1 2\n"
            now = last + 10_000
            yield f"{cells},allreduce,sum,{end},{now},,,0,8,\n"


answer = ask(rows(), "why", "--step", "40")["answer"]
conclude("work in out" not in answer, "slow transfers, or both readings", answer)
