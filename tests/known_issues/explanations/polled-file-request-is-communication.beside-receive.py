"""Failed tests of a file request count as communication while a receive is open too."""

from kit import HEADER, ask, conclude

MS = 10**6
lines = [HEADER]
for rank in (0, 1):
    message = f"{1 - rank},0,0,8"
    calls = [("irecv", 1000, f"{message},2"), ("MPI_File_iwrite", 1000, ",,,,1")]
    calls += [("MPI_Test", MS, ",,,,")] * 99 + [("MPI_Test", MS, ",,,,1")]
    calls += [("send", 1000, f"{message},"), ("wait", 1000, ",,,,2")]
    now = 0
    for op, length, rest in calls:
        lines.append(f"{rank},{rank},0,{op},output,{now},{now + length},{rest}\n")
        now += length
total_ms = ask(lines, "run", "--slow-io", "by=100%")["total_ns"] // MS
conclude(total_ms > 190, "200 ms", total_ms)
