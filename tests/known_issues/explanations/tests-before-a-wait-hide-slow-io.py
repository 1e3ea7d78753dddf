"""Tests show that a write lasts through 10 ms of work. Slowing it down changes nothing."""

import sys

from kit import HEADER, ask, conclude

LAST = "test" if "--control" in sys.argv else "wait"
lines = [HEADER]
for rank in (0, 1):
    now = 0
    for step in range(1, 11):
        rows = [("compute", 9 * 10**7, ",,,,"), ("MPI_File_iwrite", 0, ",,,,1")]
        rows += [("test", 0, ",,,,"), ("compute", 100_000, ",,,,")] * 100
        for op, ns, rest in [*rows, (LAST, 0, ",,,,1"), ("barrier", 0, ",,0,0,")]:
            lines.append(f"{rank},n,{step},{op},ice,{now},{now + ns},{rest}\n")
            now += ns
run = ask(lines, "run", "--slow-io", "by=100%")
most_ms = (max((run["range"] or {}).get("total_ns", [run["total_ns"]])) - now) // 10**6
conclude(most_ms >= 95, "100 ms more for writes that take twice as long", f"at most {most_ms} ms")
