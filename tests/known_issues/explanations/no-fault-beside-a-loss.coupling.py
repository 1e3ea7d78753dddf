"""A coupling in every other step turns slower at its sixth time, and passes for a rhythm."""

from collections.abc import Iterator

from kit import HEADER, ask, conclude

MS = 1_000_000


def rows() -> Iterator[str]:
    yield HEADER
    for rank in range(4):
        now = 0
        for step in range(200):
            end = now + 10 * MS
            yield f"{rank},{rank},{step},compute,work,{now},{end},,,,,\n"
            now = end
            if step % 2:
                now += 5 * MS if step > 10 else 20_000
                yield f"{rank},{rank},{step},allreduce,couple,{end},{now},,,0,8,\n"


answer = ask(rows(), "diagnose")["answer"]
conclude("under 1%" not in answer, "the 470 ms that the coupling lost", answer)
