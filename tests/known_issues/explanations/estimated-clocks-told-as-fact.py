"""A clock is set forward on a node that only receives, which breaks no order of calls.

The other clocks are true, so nothing is repaired, and the answer gives a stall as the only reading.
"""

import json
from collections.abc import Iterator

import kit

MS = 1_000_000


def rows() -> Iterator[str]:
    yield kit.HEADER
    for rank in range(4):
        now = 0
        for step in range(1, 21):
            sent = step * 10 * MS
            jump = 100 * MS * (rank >= 2 and step >= 10)
            end = sent + jump
            yield f"{rank},{rank // 2},{step},compute,work,{now},{end},,,,,\n"
            op, peer = ("send", rank + 2) if rank < 2 else ("recv", rank - 2)
            now = end + (500 if rank < 2 else 3000)
            yield f"{rank},{rank // 2},{step},{op},pass,{end},{now},{peer},0,0,8,\n"


reply = kit.ask(rows(), "why", "--step", "10")
said = json.dumps([reply["answer"], reply["notes"]])
kit.conclude("clock" in said, "a stall or a jump of the clock", reply["answer"])
