"""A clock that jumps within the first three exchanges is not followed.

Rank 1 computes for 10 ms a step, and waits 5 ms for rank 0. Its clock gains 300 ms in step 2.
"""

from kit import HEADER, ask, conclude

MS = 1_000_000
lines = [HEADER]
for rank in (0, 1):
    for step in range(40):
        before, after = (300 * MS * (rank == 1 and at > 2) for at in (step, step + 1))
        start = step * 15 * MS
        sent = start + (10 * MS if rank else 15 * MS - 3000) + after
        where, message = f"{rank},{rank},{step}", f"{1 - rank},0,0,8,"
        lines += [
            f"{where},compute,work,{start + before},{sent},,,,,\n",
            f"{where},send,halo,{sent},{sent + 500},{message}\n",
            f"{where},recv,halo,{sent + 500},{start + 15 * MS + after},{message}\n",
        ]
total = ask(lines, "run")["total_ns"] // MS
conclude(abs(total - 600) < 15, "a run of 600 ms", total)
