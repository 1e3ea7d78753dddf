"""`--delay region=R` does nothing in a step in which the rank computes only outside R.

Rank 3's block is in `sum`, as its call is, in all steps but the delayed one.
In the control it is in none.
"""

from kit import MS, lockstep, main, ms


def check(home, control):
    def work(rank, step):
        return [("work" if rank == 3 and (control or step == 5) else "sum", MS)]

    recorded_ns = home.table("job", lockstep(4, 10, work))["total_ns"]
    delays = ["--delay", "rank=3,step=5,region=sum,for=300ms", "--delay", "rank=0,step=2,for=1ms"]
    run = home.json("run", "job", *delays)
    more_ns = run["total_ns"] - recorded_ns
    return more_ns == 301 * MS, more_ns == MS, "301 ms more", f"{ms(more_ns)}, notes {run['notes']}"


main(check)
