"""A merged send deadlocks on an exchange's second receive, and the run is not refused.

Two ranks post a small receive, send each other 8 KB, and only then post the receive for that.
Another message shows that a send of 32 KB waits for its receive. Merged into 64 KB, each rank's
send would wait for a post that the other makes after its own send.
"""

import subprocess
from collections.abc import Iterator

from kit import HEADER, ask, conclude

US = 1_000


def calls(rank: int) -> Iterator[tuple[str, str, int, str]]:
    """A step's events, each with its region, its length and the columns from the peer on."""
    peer = 1 - rank
    for _ in range(8):
        yield "compute", "work", 1_000 * US, ",,,,"
        yield "irecv", "halo", US, f"{peer},1,0,8,1"
        yield "send", "halo", 2 * US, f"{peer},0,0,8192,"
        yield "irecv", "halo", US, f"{peer},0,0,8192,2"
        yield "send", "halo", 2 * US, f"{peer},1,0,8,"
        yield "wait", "halo", 8 * US, ",,,,2"
        yield "wait", "halo", 2 * US, ",,,,1"
    if rank == 0:
        yield "send", "output", 2_030 * US, "1,5,0,32768,"
    else:
        yield "compute", "work", 2_000 * US, ",,,,"
        yield "recv", "output", 30 * US, "0,5,0,32768,"


def rows() -> Iterator[str]:
    yield HEADER
    for rank in range(2):
        now = 0
        for step in range(20):
            for op, region, ns, message in calls(rank):
                yield f"{rank},{rank},{step},{op},{region},{now},{now + ns},{message}\n"
                now += ns


ask(rows(), "run", "--merge", "region=halo,every=2")
try:
    run = ask(rows(), "run", "--merge", "region=halo,every=8")
    is_told, got = "deadlock" in str(run["notes"]), f"a total of {run['total_ns']} ns"
except subprocess.CalledProcessError:
    is_told, got = True, "a refusal"
conclude(is_told, "a refusal or a note, since the job would deadlock", got)
