"""Two unmarked steps, each of eight exchanges and a barrier, are found as sixteen.

The control has four such steps.
"""

from kit import MS, US, main, unmarked_ring


def check(home, control):
    exchanges = [(op, 10 * US, tag) for tag in range(8) for op in ("send", "recv")]
    step = [("compute", MS, ""), *exchanges, ("barrier", 10 * US, "")]
    steps = 4 if control else 2
    found = home.table("job", unmarked_ring(step * steps))["steps"]
    return found == steps, found == 16, f"{steps} steps", found


main(check)
