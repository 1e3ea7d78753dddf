"""One message at start-up to each of three pairs makes an ensemble without marks a task farm.

The last pair stalls for 500 ms, and so has made 50 steps when the others have made 100.
"""

from kit import ask, conclude

MS = 1_000_000
lines = ["rank,op,start_ns,end_ns,peer,bytes\n"]
for rank in range(6):
    calls = {0: [("send", 500, "2,8"), ("send", 500, "4,8")]}.get(rank, [])
    calls += [("recv", 1000, "0,8")] * (rank in (2, 4))
    for step in range(50 if rank >= 4 else 100):
        work_ns = 510 * MS if rank >= 4 and step == 20 else 10 * MS
        peer = f"{rank ^ 1},8"
        calls += [("compute", work_ns, ","), ("send", 500, peer), ("recv", 5000, peer)]
    now = 0
    for op, length, rest in calls:
        lines.append(f"{rank},{op},{now},{now + length},{rest}\n")
        now += length
answer = ask(lines, "diagnose")["answer"]
conclude("No fault" not in answer, "the stall, or steps that lost time", answer)
