"""`waits` charges half of a rank's own work in 200 regions to the sound region after them."""

import sys
from collections.abc import Iterator

from kit import HEADER, ask, conclude

MS = 1_000_000
CONTROL = "--control" in sys.argv


def rows() -> Iterator[str]:
    yield HEADER
    regions = 50 if CONTROL else 200
    for rank in range(4):
        for step in range(60):
            now = step * 30_020_000
            for region in range(0 if rank else regions):
                start, now = now, now + 20 * MS // regions
                yield f"{rank},{rank},{step},compute,field{region},{start},{now},,,,,\n"
            end, left = now + 10 * MS, (step + 1) * 30_020_000
            yield f"{rank},{rank},{step},compute,work,{now},{end},,,,,\n"
            yield f"{rank},{rank},{step},allreduce,sum,{end},{left},,,0,8,\n"


caused = sum(it["caused_ns"] for it in ask(rows(), "waits")["regions"] if it["region"] == "work")
conclude(caused < 360 * MS, "work to cause almost none of 3,600 ms", f"{caused // MS} ms")
