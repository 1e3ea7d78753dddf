"""A slow rank is blamed for a step in which it kept up, if it did so for under eight steps."""

from collections.abc import Iterator

from kit import HEADER, ask, conclude


def rows() -> Iterator[str]:
    yield HEADER
    for rank in range(8):
        now = 0
        for step in range(200):
            longest = 10_000_000 if 100 <= step < 105 else 15_000_000
            done, met = now + (longest if rank == 5 else 10_000_000), now + longest + 20_000
            yield f"{rank},0,{step},compute,work,{now},{done},,,,,\n"
            yield f"{rank},0,{step},allreduce,sum,{done},{met},,,0,8,\n"
            now = met


verdict = ask(rows(), "why", "--step", "102")["verdict"]
conclude(verdict == "healthy", "a healthy step", verdict)
