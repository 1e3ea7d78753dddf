"""A slow sender's gain has no range, though it is 0 if its receiver's write took all of the wait.

Rank 1 works for 8 ms and its peers for 2. It then sends to rank 0, whose wait ends after 12 ms.
"""

from kit import ask, conclude

MS = 1_000_000
lines = ["rank,step,op,start_ns,end_ns,peer,bytes,request\n"]
for rank in range(4):
    for step in range(40):
        calls = [("compute", (8 if rank == 1 else 2) * MS, ",,")]
        if rank == 0:
            calls += [("irecv", 2 * MS, "1,8,1"), ("MPI_File_iwrite", 2 * MS, ",,2")]
            calls += [("wait", 12 * MS, ",,1 2")]
        if rank == 1:
            calls += [("send", 8 * MS + 1000, "0,8,")]
        now = start = step * (12 * MS + 10_000)
        for op, end, rest in [*calls, ("barrier", 12 * MS + 10_000, ",,")]:
            lines.append(f"{rank},{step},{op},{now},{start + end},{rest}\n")
            now = start + end
slow = next(it for it in ask(lines, "diagnose")["findings"] if it["ranks"] == [1])
least_ns = (slow["gain_range_ns"] or [slow["gain_ns"]])[0]
conclude(least_ns < 10 * MS, "a gain that may be 0", f"at least {least_ns} ns")
