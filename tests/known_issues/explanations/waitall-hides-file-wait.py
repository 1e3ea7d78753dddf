"""A wait for a write is communication if it also ends 1 MB that was sent a second ago."""

from kit import ask, conclude

lines = ["rank,step,op,start_ns,end_ns,peer,bytes,request\n"]
for rank in (0, 1):
    now = 0
    for step in range(10):
        for op, length, rest in [
            ("irecv", 500, f"{1 - rank},1000000,1"),
            ("isend", 500, f"{1 - rank},1000000,2"),
            ("wait", 100_000, ",,1 2"),
            ("irecv", 500, f"{1 - rank},1000000,1"),
            ("isend", 500, f"{1 - rank},1000000,2"),
            ("MPI_File_iwrite_at", 500, ",,3"),
            ("compute", 10**9, ",,"),
            ("wait", 10**8, ",,1 2 3"),
        ]:
            lines.append(f"{rank},{step},{op},{now},{now + length},{rest}\n")
            now += length
added = ask(lines, "run", "--slow-io", "by=100%")["total_ns"] - now
conclude(added > 9 * 10**8, "1 s more from slower files", f"{added} ns")
