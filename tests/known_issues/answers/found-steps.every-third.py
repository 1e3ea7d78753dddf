"""600 unmarked steps are found as 200 if every third has more work and a sum.

LAMMPS does that with frequent neighbour lists. In the control it is every twentieth.
"""

from kit import MS, US, main, unmarked_ring


def check(home, control):
    step = [("compute", MS, ""), ("send", 10 * US, 0), ("recv", 10 * US, 0)]
    more = [("compute", 2 * MS, ""), ("allreduce", 10 * US, "")]
    every = 20 if control else 3
    found = home.table("job", unmarked_ring((step * every + more) * (600 // every)))["steps"]
    return found == 600, found == 200, "600 steps", found


main(check)
