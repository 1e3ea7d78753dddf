"""Output that three ranks of eight have in every 24th step is charged to the region after it."""

from collections.abc import Iterator

from kit import HEADER, ask, conclude

MS = 1_000_000


def rows() -> Iterator[str]:
    yield HEADER
    for rank in range(8):
        now = 0
        for step in range(240):
            output = 40 * MS if step % 24 == 23 else 0
            met = now + output + 10 * MS + 20_000
            if output and rank < 3:
                yield f"{rank},0,{step},compute,output,{now},{now + output},,,,,\n"
                now += output
            yield f"{rank},0,{step},compute,work,{now},{now + 10 * MS},,,,,\n"
            yield f"{rank},0,{step},allreduce,sum,{now + 10 * MS},{met},,,0,8,\n"
            now = met


regions = ask(rows(), "waits")["regions"]
caused_ms = sum(own["caused_ns"] for own in regions if own["region"] == "output") // MS
conclude(caused_ms > 1_800, "2,000 ms caused by output", f"{caused_ms} ms")
