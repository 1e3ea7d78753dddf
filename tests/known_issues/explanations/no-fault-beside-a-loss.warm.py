"""After two long warm-up steps, a job that turns twice as slow at step 7 has "no fault"."""

import sys
from collections.abc import Iterator

from kit import HEADER, ask, conclude

MS = 1_000_000
WARM_UP = 0 if "--control" in sys.argv else 2


def rows() -> Iterator[str]:
    yield HEADER
    for rank in range(8):
        now = 0
        for step in range(200):
            end = now + MS * (25 if step < WARM_UP else 10 if step < 7 else 20)
            yield f"{rank},{rank},{step},compute,work,{now},{end},,,,,\n"
            now = end + 20_000
            yield f"{rank},{rank},{step},allreduce,sum,{end},{now},,,0,8,\n"


answer = ask(rows(), "diagnose")["answer"]
conclude("No fault" not in answer, "a slowdown, or both readings of the short steps", answer)
