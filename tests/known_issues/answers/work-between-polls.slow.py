"""Compute in short pieces between probes that find nothing is nobody's work.

Rank 2's 100 pieces take 0.5 ms instead of 0.2 ms in step 10. The control has no probes.
"""

from kit import US, main


def rows(call):
    now = 0
    for step in range(20):
        pieces = [(500 if (rank, step) == (2, 10) else 200) * US for rank in range(4)]
        end = now + 100 * max(pieces) + 20 * US
        for rank, ns in enumerate(pieces):
            for at in range(now + ns, now + 101 * ns, ns):
                yield f"{rank},0,{step},compute,work,{at - ns},{at - 200},,,,,\n"
                yield f"{rank},0,{step},{call},main,{at - 200},{at},,,,,\n"
            yield f"{rank},0,{step},allreduce,sum,{at},{end},,,0,8,\n"
        now = end


def check(home, control):
    home.table("job", rows("other" if control else "MPI_Iprobe"))
    why = home.json("why", "job", "--step", 10)
    holds = why["verdict"] == "origin" and why["origin"]["rank"] == 2
    return holds, why["verdict"] == "no_single_origin", "rank 2", why["answer"]


main(check)
