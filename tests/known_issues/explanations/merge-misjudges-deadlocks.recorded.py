"""A ring of `MPI_Send` and `MPI_Recv` would deadlock if merged, and the run says nothing of that.

The rows are as the recorder writes them: the 30 ns between the two calls are `before halo`. Another
message shows that a send of 32 KB waits for its receive, and eight merged sends have 64 KB.
"""

import subprocess
from collections.abc import Iterator

from kit import HEADER, ask, conclude

US = 1_000


def calls(rank: int, between: str) -> Iterator[tuple[str, str, int, str]]:
    """A step's events, each with its region, its length and the columns from the peer on."""
    for _ in range(8):
        yield "compute", "work", 1_000 * US, ",,,,"
        yield "send", "halo", 2 * US, f"{1 - rank},0,0,8192,"
        yield "compute", between, 30, ",,,,"
        yield "recv", "halo", 8 * US, f"{1 - rank},0,0,8192,"
    if rank == 0:
        yield "send", "output", 2_030 * US, "1,5,0,32768,"
    else:
        yield "compute", "work", 2_000 * US, ",,,,"
        yield "recv", "output", 30 * US, "0,5,0,32768,"


def rows(between: str) -> Iterator[str]:
    yield HEADER
    for rank in range(2):
        now = 0
        for step in range(20):
            for op, region, ns, message in calls(rank, between):
                yield f"{rank},{rank},{step},{op},{region},{now},{now + ns},{message}\n"
                now += ns


def tells_of_deadlock(between: str) -> bool:
    ask(rows(between), "run", "--merge", "region=halo,every=2")
    try:
        run = ask(rows(between), "run", "--merge", "region=halo,every=8")
    except subprocess.CalledProcessError as refusal:
        return b"deadlock" in refusal.stdout
    return "deadlock" in str(run["notes"])


assert tells_of_deadlock("halo")
is_told = tells_of_deadlock("before halo")
conclude(is_told, "a refusal or a note, since the job would deadlock", "one" if is_told else "none")
