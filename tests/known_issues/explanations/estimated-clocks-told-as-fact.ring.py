"""Eight ranks in a ring compute 10 ms a step. Their nodes' clocks differ, and one is set 5 ms on.

The repair misses that, and takes time off some ranks' compute in every step.
"""

import random
from collections.abc import Iterator

from kit import HEADER, ask, conclude

MS, CALL = 1_000_000, 1_000
JUMP_NS = 5 * MS


def rows() -> Iterator[str]:
    now, draw = [0] * 8, random.Random(1)

    def row(rank: int, step: int, op: str, end: int, peer: object = "") -> str:
        node, times = rank // 2, (now[rank], end)
        start, stop = (
            it + node * 50 * MS + JUMP_NS * (node == 1 and it > 218 * MS) for it in times
        )
        now[rank] = end
        return (
            f"{rank},{node},{step},{op},work,{start},{stop},{peer},,,{'' if peer == '' else 8},\n"
        )

    yield HEADER
    for step in range(80):
        for rank in range(8):
            yield row(rank, step, "compute", now[rank] + int(draw.gauss(10, 0.1) * MS))
            yield row(rank, step, "send", now[rank] + CALL, (rank + 1) % 8)
        sent = list(now)
        for rank in range(8):
            end = max(now[rank] + CALL, sent[rank - 1] + 3 * CALL)
            yield row(rank, step, "recv", end, (rank - 1) % 8)


found = ask(rows(), "diagnose")["findings"]
large = [it["text"] for it in found if it["gain_ns"] > 40 * MS]
conclude(not large, "no gain above 5% of the run", large)
