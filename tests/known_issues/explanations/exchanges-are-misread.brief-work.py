"""`--overlap` takes under 100 us of recorded work between swaps with two peers for packing.

The rows are as the recorder writes them. The same job with that work in a region of its own has
two exchanges a step, and 0.7.0 read both so.
"""

import random
from collections.abc import Iterator

from kit import HEADER, MS, US, ask, conclude


def rows(work: str) -> Iterator[str]:
    yield HEADER
    draw, now = random.Random(1), [0] * 4
    lines: list[list[str]] = [[] for _ in now]
    for turn in range(80):
        posted = [at + draw.choice([20, 20, 40, 90]) * US for at in now]
        for rank, own in enumerate(lines):
            peer, place = rank ^ (1 + turn % 2), f"{rank},{rank},{turn // 2}"
            met = max(posted[rank], posted[peer]) + 3 * US
            swap = f"{peer},0,0,8,recv:peer={peer}:tag=0:bytes=8"
            own.append(f"{place},compute,{work},{now[rank]},{posted[rank]},,,,,\n")
            own.append(f"{place},sendrecv,halo,{posted[rank]},{met},{swap}\n")
            now[rank] = met
    for own in lines:
        yield from own


right, got = (
    ask(rows(work), "run", "--overlap", "region=halo,share=50%")["total_ns"]
    for work in ("work", "before halo")
)
conclude(abs(got - right) < right / 100, f"{right / MS:.2f} ms", f"{got / MS:.2f} ms")
