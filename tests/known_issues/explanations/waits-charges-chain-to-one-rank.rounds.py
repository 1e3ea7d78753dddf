"""A wait that is passed on over 4 million events later is charged to the largest of its delays.

Ranks 0 and 1 are 200 and 100 ms late in turn, and ranks 2 and 3 each wait for both. Ranks 4 and 5
exchange messages between those two waits.
"""

from collections.abc import Iterator

from kit import HEADER, ask, conclude

MS = 1_000_000
# Each rank's events, as an op, its end in milliseconds and its peer.
CHAIN = [
    [("compute", 200, 0), ("send", 200, 1)],
    [("recv", 200, 0), ("compute", 300, 0), ("send", 300, 2)],
    [("recv", 300, 1), ("compute", 6_300, 0), ("send", 6_300, 3)],
    [("compute", 6_000, 0), ("recv", 6_300, 2)],
]


def rows() -> Iterator[str]:
    yield HEADER
    for rank, events in enumerate(CHAIN):
        now = 0
        for op, ms, peer in events:
            end = max(now + 500, ms * MS + 2_000 * rank)
            message = ",,," if op == "compute" else f"{peer},0,0,8"
            yield f"{rank},0,0,{op},chain,{now},{end},{message},\n"
            now = end
    for rank, op, first in (4, "send", 0), (5, "recv", 1_000):
        for now in range(first, 6_000 * MS, 2_500):
            yield f"{rank},0,0,{op},chat,{now},{now + 500},{9 - rank},0,0,8,\n"


caused_ms = ask(rows(), "waits")["ranks"][1]["caused_ns"] // MS
conclude(caused_ms > 180, "200 ms caused by rank 1", f"{caused_ms} ms")
