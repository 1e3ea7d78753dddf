"""`waits` charges a delay to a rank that only waited for a lock.

The ranks take a lock in turn, and rank 2 holds it 300 ms too long in step 10. In the control it is
rank 3, which nobody follows.
"""

from kit import MS, US, main


def rows(slow):
    now = 0
    for step in range(20):
        free, entries = now + 20 * MS, []
        for rank in range(4):
            taken, free = free + US, free + (301 if (rank, step) == (slow, 10) else 1) * MS
            yield f"{rank},0,{step},compute,work,{now},{now + 20 * MS},,,,,\n"
            yield f"{rank},0,{step},MPI_Win_lock,main,{now + 20 * MS},{taken},,,,,\n"
            yield f"{rank},0,{step},compute,update,{taken},{free - US},,,,,\n"
            yield f"{rank},0,{step},MPI_Win_unlock,main,{free - US},{free},,,,,\n"
            entries.append(free)
        now = free + 20 * US
        for rank, at in enumerate(entries):
            yield f"{rank},0,{step},allreduce,sum,{at},{now},,,0,8,\n"


def check(home, control):
    slow = 3 if control else 2
    home.table("job", rows(slow))
    worst = max(home.json("waits", "job")["ranks"], key=lambda it: it["caused_ns"])["rank"]
    return worst == slow, worst == 3, f"rank {slow} to have caused most", f"rank {worst}"


main(check)
