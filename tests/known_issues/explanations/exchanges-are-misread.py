"""`--overlap` takes one function's swaps with two peers for one exchange, with work between them.

The rows are as the recorder writes them: all work is `before halo`. The same job with that work in
a region of its own has two exchanges, each of which is hidden behind one block.
"""

import random
from collections.abc import Iterator

from kit import HEADER, ask, conclude

RANKS, MS = 4, 1_000_000


def rows(work: str) -> Iterator[str]:
    yield HEADER
    draw, now = random.Random(1), [0] * RANKS
    lines: list[list[str]] = [[] for _ in range(RANKS)]
    for step in range(40):
        for across in (1, 2):
            posted = [own + draw.choice([1, 1, 1, 20]) * MS for own in now]
            for rank, start in enumerate(posted):
                peer, place = rank ^ across, f"{rank},{rank},{step}"
                end = max(start, posted[peer]) + 3_000
                message = f"{peer},0,0,8,recv:peer={peer}:tag=0:comm=0:bytes=8"
                lines[rank].append(f"{place},compute,{work},{now[rank]},{start},,,,,\n")
                lines[rank].append(f"{place},sendrecv,halo,{start},{end},{message}\n")
                now[rank] = end
    for own in lines:
        yield from own


right, got = (
    ask(rows(work), "run", "--overlap", "region=halo")["total_ns"]
    for work in ("work", "before halo")
)
conclude(abs(got - right) < MS, f"{right / MS:.0f} ms", f"{got / MS:.0f} ms")
