"""A merge that takes two blocking sends past the eager limit deadlocks, and is not refused.

Two ranks send each other 8 KB and then receive, eight times a step. Another message shows that a
send of 32 KB waits for its receive. Merged into 64 KB, each rank's send would wait for the other.
"""

import subprocess
from collections.abc import Iterator

from kit import HEADER, ask, conclude

US = 1_000


def calls(rank: int) -> Iterator[tuple[str, str, int, int | None]]:
    """A step's events, each with its region, length and bytes."""
    for _ in range(8):
        yield "compute", "work", 1_000 * US, None
        yield "send", "halo", 2 * US, 8_192
        yield "recv", "halo", 8 * US, 8_192
    if rank == 0:
        yield "send", "output", 2_030 * US, 32_768
    else:
        yield "compute", "work", 2_000 * US, None
        yield "recv", "output", 30 * US, 32_768


def rows() -> Iterator[str]:
    yield HEADER
    for rank in range(2):
        now = 0
        for step in range(20):
            for op, region, ns, size in calls(rank):
                message = f"{1 - rank},0,0,{size}" if size else ",,,"
                yield f"{rank},{rank},{step},{op},{region},{now},{now + ns},{message},\n"
                now += ns


ask(rows(), "run", "--merge", "region=halo,every=2")
try:
    got = f"a total of {ask(rows(), 'run', '--merge', 'region=halo,every=8')['total_ns']} ns"
except subprocess.CalledProcessError:
    got = "a refusal"
conclude(got == "a refusal", "a refusal, since the job would deadlock", got)
