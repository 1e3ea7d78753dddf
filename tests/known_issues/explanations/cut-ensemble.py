"""A killed ensemble's member is 8% slower than the others, and no fault is found.

The control's is 20% slower.
"""

import sys

import kit

MS = 1_000_000
SLOW_NS = (120 if "--control" in sys.argv else 108) * MS // 10


def rows():
    yield kit.HEADER
    for rank in range(6):
        member = rank // 2
        step_ns = SLOW_NS if member == 2 else 10 * MS
        for step in range(1, 600 * MS // step_ns + 1):
            start, end = (step - 1) * step_ns, step * step_ns
            yield f"{rank},{member},{step},compute,work,{start},{end - 5000},,,,,\n"
            yield f"{rank},{member},{step},allreduce,sum,{end - 5000},{end},,,{1 + member},8,\n"


answer = kit.ask(rows(), "diagnose", importing=["--partial"])["answer"]
kit.conclude("No fault" not in answer, "the slow member, or both readings", answer)
