"""In a job that naps between its tests, the range of a plain stall's gain starts at nothing.

Each rank works for 10 ms, sends to the next, and tests for its own message every 500 us.
Rank 1 stalls for 100 ms in step 30, and rank 2 tests for just that long.
"""

from collections.abc import Iterator

from kit import HEADER, ask, conclude

US, MS = 1_000, 1_000_000
RANKS, STEPS, STALL_NS, NAP_NS = 4, 80, 100 * MS, 500 * US


def work_ns(rank: int, step: int) -> int:
    return 10 * MS + (STALL_NS if (rank, step) == (1, 30) else 0)


def rows() -> Iterator[str]:
    yield HEADER
    for rank in range(RANKS):
        start, sender, receiver = 0, (rank - 1) % RANKS, (rank + 1) % RANKS
        for step in range(STEPS):
            place, now = f"{rank},0,{step}", start + work_ns(rank, step)
            yield f"{place},compute,work,{start},{now},,,,,\n"
            yield f"{place},irecv,halo,{now},{now},{sender},0,0,8,0\n"
            yield f"{place},send,halo,{now},{now},{receiver},0,0,8,\n"
            while now < start + work_ns(sender, step):
                yield f"{place},test,halo,{now},{now + US},,,,,\n"
                yield f"{place},compute,halo,{now + US},{now + NAP_NS},,,,,\n"
                now += NAP_NS
            yield f"{place},test,halo,{now},{now + US},,,,,0\n"
            start += work_ns(1, step) + 20 * US
            yield f"{place},allreduce,sum,{now + US},{start},,,0,8,\n"


stall = ask(rows(), "diagnose")["findings"][0]
least_ns, most_ns = stall.get("gain_range_ns") or [stall["gain_ns"]] * 2
conclude(
    2 * least_ns >= STALL_NS,
    "a gain of at least 50 ms",
    f"{least_ns // MS} to {most_ns // MS} ms",
)
