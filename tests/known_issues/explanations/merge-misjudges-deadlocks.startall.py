"""A merge that runs is refused as a deadlock, since the sends of an `MPI_Startall` end together.

Rank 0 starts two sends. It waits for the second only after a barrier, after which rank 2 receives
it. Another message shows that a send of 32 KB waits for its receive.
"""

import subprocess
from collections.abc import Iterator

from kit import HEADER, ask, conclude

US = 1_000
SENDS = [f"send:peer={peer}:tag=0:bytes=8192:request={peer}" for peer in (1, 2)]


def calls(rank: int, starts: list[str]) -> Iterator[tuple[str, str, int, str]]:
    """A step's events, each with its region, its length and the columns from the peer on."""
    receive = "recv", "halo", 10 * US, "0,0,0,8192,"
    barrier = "barrier", "sync", 5 * US, ",,0,0,"
    posts = [("start", "halo", (10 * US - 100) // len(starts), f",,,,{sends}") for sends in starts]
    waits = [("wait", "halo", 100, f",,,,{peer}") for peer in (1, 2)]
    pause = "compute", "work", 10 * US, ",,,,"
    rest = "compute", "work", 10 * US - 100, ",,,,"
    exchange = [
        [*posts, waits[0], barrier, waits[1], rest],
        [receive, barrier, pause],
        [pause, barrier, receive],
    ]
    for _ in range(8):
        yield "compute", "work", 1_000 * US, ",,,,"
        yield from exchange[rank]
    if rank == 0:
        yield "send", "output", 2_030 * US, "1,5,0,32768,"
    else:
        yield "compute", "work", (2_000 if rank == 1 else 2_030) * US, ",,,,"
    if rank == 1:
        yield "recv", "output", 30 * US, "0,5,0,32768,"


def rows(starts: list[str]) -> Iterator[str]:
    yield HEADER
    for rank in range(3):
        now = 0
        for step in range(20):
            for op, region, ns, message in calls(rank, starts):
                yield f"{rank},{rank},{step},{op},{region},{now},{now + ns},{message}\n"
                now += ns


def is_refused(starts: list[str]) -> bool:
    try:
        ask(rows(starts), "run", "--merge", "region=halo,every=8")
    except subprocess.CalledProcessError as refusal:
        assert b"deadlock" in refusal.stdout, refusal.stdout
        return True
    return False


assert not is_refused(SENDS)
refused = is_refused([" ".join(SENDS)])
conclude(not refused, "a prediction, as with two starts", "a deadlock" if refused else "one")
