"""`--overlap` takes a recorded halo of two swaps with one peer for two exchanges.

That is a periodic dimension of two ranks. The rows are as the recorder writes them, with an instant
of `before halo` between the swaps. The same job with that instant in `halo` has one exchange.
"""

import random
from collections.abc import Iterator

from kit import HEADER, MS, ask, conclude


def rows(between: str) -> Iterator[str]:
    yield HEADER
    draw, now = random.Random(1), 0
    lines: list[list[str]] = [[], []]
    for step in range(40):
        posted = [now + draw.choice([1, 1, 1, 20]) * MS for _ in lines]
        met = max(posted) + 3_000
        for rank, own in enumerate(lines):
            peer, place = 1 - rank, f"{rank},{rank},{step}"
            up, down = (f"{peer},{tag},0,8,recv:peer={peer}:tag={tag}:bytes=8" for tag in (1, 2))
            own.append(f"{place},compute,before halo,{now},{posted[rank]},,,,,\n")
            own.append(f"{place},sendrecv,halo,{posted[rank]},{met},{up}\n")
            own.append(f"{place},compute,{between},{met},{met + 300},,,,,\n")
            own.append(f"{place},sendrecv,halo,{met + 300},{met + 3_300},{down}\n")
        now = met + 3_300
    for own in lines:
        yield from own


right, got = (
    ask(rows(between), "run", "--overlap", "region=halo")["total_ns"]
    for between in ("halo", "before halo")
)
conclude(abs(got - right) < MS, f"{right / MS:.0f} ms", f"{got / MS:.0f} ms")
