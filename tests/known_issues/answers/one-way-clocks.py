"""A clock that is ahead goes unnoticed where messages go one way, and makes the run longer.

Four ranks on nodes of their own send to rank 0 in each step, and it never waits for them.
Its clock is 1 s ahead. In the control, it waits for the first.
"""

from kit import MS, US, main, ms

STEPS, STEP_NS, AHEAD_NS = 40, 10 * MS + US, 1000 * MS


def events(rank, waits):
    """The step, op, end and last cells of each event. It starts where the one before ended."""
    for step in range(STEPS):
        sent = step * STEP_NS + 10 * MS
        if rank:
            yield step, "compute", sent, ",,,"
            yield step, "send", sent + US, "0,0,0,8"
        else:
            yield step, "compute", sent - 5 * MS if waits else sent + US, ",,,"
            for peer in range(1, 5):
                yield step, "recv", sent + (1 + peer) * US, f"{peer},0,0,8"


def rows(waits):
    for rank in range(5):
        start = offset = AHEAD_NS if rank == 0 else 0
        for step, op, end, rest in events(rank, waits):
            yield f"{rank},{rank},{step},{op},work,{start},{offset + end},{rest},\n"
            start = offset + end


def check(home, control):
    total_ns = home.table("star", rows(control))["total_ns"]
    error_ns = total_ns - STEPS * STEP_NS
    return (
        abs(error_ns) < MS,
        abs(error_ns - AHEAD_NS) < MS,
        f"a run of {ms(STEPS * STEP_NS)}",
        ms(total_ns),
    )


main(check)
