"""A polling loop also probes, and finds a message that it leaves for later. It is then no wait."""

import sys

from kit import ask, conclude

FOUND = ",," if "--control" in sys.argv else "{peer},8,"
lines = ["rank,step,op,region,start_ns,end_ns,peer,bytes,request,tag\n"]
for rank in (0, 1):
    now, peer = 0, 1 - rank
    for step in range(1, 21):
        stall = 10**8 * (step == 12)
        rows = [("send", 500, f"{peer},8,,5"), ("compute", 10**7 + stall * rank, ",,,")]
        rows += [("irecv", 500, f"{peer},8,1,0"), ("send", 500, f"{peer},8,,0")]
        turn = [("probe", 5000, FOUND.format(peer=peer) + ",5"), ("test", 5000, ",,,")]
        rows += turn * 10_000 * bool(stall and rank == 0)
        for op, ns, rest in [*rows, ("test", 5000, ",,1,"), ("recv", 500, f"{peer},8,,5")]:
            lines.append(f"{rank},{step},{op},halo,{now},{now + ns},{rest}\n")
            now += ns
run = ask(lines, "run", "--trim", "rank=1,step=12,over=50ms,to=10ms")
most_ms = (now - min((run["range"] or {}).get("total_ns", [run["total_ns"]]))) // 10**6
conclude(most_ms >= 95, "100 ms back without the stall", f"at most {most_ms} ms")
