"""A collective file call lets its first member leave at once. A delay still spreads through it."""

import sys

from kit import HEADER, ask, conclude

OP, REST = ("other", ",,,,") if "--control" in sys.argv else ("MPI_File_sync", ",,0,0,")
MS = 10**6
lines = [HEADER]
for rank, (before, after) in enumerate([(10 * MS, 20 * MS), (2 * MS, 2 * MS)]):
    now = 0
    for step in range(1, 21):
        rows = [("compute", before, ",,,,"), (OP, 5000, REST), ("compute", after, ",,,,")]
        for op, ns, rest in [*rows, ("barrier", 30 * MS + 5000 - before - after, ",,0,0,")]:
            lines.append(f"{rank},n,{step},{op},ice,{now},{now + ns},{rest}\n")
            now += ns
run = ask(lines, "run", "--delay", "rank=1,step=10,for=20ms")
least_ms = (min((run["range"] or {}).get("total_ns", [run["total_ns"]])) - now) // MS
conclude(least_ms < 1, "no loss from a delay within rank 1's slack", f"at least {least_ms} ms")
