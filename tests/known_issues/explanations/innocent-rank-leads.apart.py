"""Two models mark the same steps and never meet, and `why` says that one waited for the other."""

from collections.abc import Iterator

from kit import HEADER, ask, conclude

MS = 1_000_000


def rows() -> Iterator[str]:
    yield HEADER
    for rank in range(9):
        comm, region, ms = (1, "air", 4) if rank < 6 else (2, "sea", 10)
        now = 0
        for step in range(12):
            end = now + ms * MS
            yield f"{rank},0,{step},compute,{region},{now},{end},,,,,\n"
            now = end + 5_000
            yield f"{rank},0,{step},allreduce,sum,{end},{now},,,{comm},8,\n"


answer = ask(rows(), "why", "--step", "6")["answer"]
conclude("waiting for" not in answer, "no wait for another model", answer)
