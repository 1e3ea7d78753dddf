"""A repaired clock that is 28 us off ties a reduce's inner rank to the wrong member.

Rank 1 waits for rank 3, whose node's clock is a second ahead. Only its messages to rank 0 place
that clock, and they take 30 us. Rank 2 enters the reduce a millisecond before rank 3.
"""

from __future__ import annotations

from kit import HEADER, ask, conclude

lines = [HEADER]
for rank in range(4):
    now = 0
    for step in range(20):
        late = step * 20_000 + 10_000 + step % 3 * 500
        calls: list[list[tuple[str, int, int | None]]] = [
            [("recv", late + 100, 3), ("reduce", late + 105, 0)],
            [("reduce", late + 3, 0)],
            [("compute", late - 1000, None), ("reduce", late - 999, 0)],
            [("compute", late, None), ("reduce", late + 70, 0), ("send", late + 71, 0)],
        ]
        for op, end, peer in [*calls[rank], ("compute", (step + 1) * 20_000, None)]:
            times = ",".join(str((us + 1_000_000 * (rank == 3)) * 1000) for us in (now, end))
            message = ",,,," if peer is None else f"{peer},0,0,8,"
            lines.append(f"{rank},{rank // 3},{step},{op},main,{times},{message}\n")
            now = end
ranks = ask(lines, "waits")["ranks"]
caused = {it["rank"]: it["direct_ns"] for it in ranks}
conclude(caused[2] == 0, "nobody to wait for rank 2", caused)
