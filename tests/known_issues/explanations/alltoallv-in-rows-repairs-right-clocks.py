"""Two rows transpose through an `MPI_Alltoallv` of the world, and right clocks are repaired.

No data passes between the rows, so neither waits for the other. One runs 300 us behind.
"""

import random
import sys
from collections.abc import Iterator

from kit import HEADER, ask, conclude

MS = 1_000_000
CONTROL = "--control" in sys.argv


def rows() -> Iterator[str]:
    yield HEADER
    draw = random.Random(1)
    for rank in range(8):
        now, row = 0, rank // 4
        size = 4096 + 8 * row * CONTROL
        for step in range(100):
            left = (step + 1) * 10 * MS + row * 300_000
            end = left - 20_000 - (draw.randrange(2 * MS) if rank % 4 else 0)
            yield f"{rank},{row},{step},compute,work,{now},{end},,,,,\n"
            yield f"{rank},{row},{step},alltoallv,transpose,{end},{left},,,0,{size},\n"
            now = left


findings = ask(rows(), "traces")["health"]["findings"]
said = [it["text"] for it in findings if "clocks disagreed" in it["text"]]
conclude(not said, "right clocks to be kept, or both readings", said)
