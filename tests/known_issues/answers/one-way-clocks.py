"""A clock that is ahead goes unnoticed where messages go one way, and makes the run longer.

Four ranks on nodes of their own send to rank 0 in each step, and it waits only for the first.
Its clock is 1 s ahead. In the control, a sender's is.
"""

from kit import MS, US, main, ms

STEPS, STEP_NS, AHEAD_NS = 40, 10 * MS + US, 1000 * MS


def events(rank):
    """The step, op, end and last cells of each event. It starts where the one before ended."""
    for step in range(STEPS):
        sent = step * STEP_NS + 10 * MS
        if rank:
            yield step, "compute", sent, ",,,"
            yield step, "send", sent + US, "0,0,0,8"
        else:
            yield step, "compute", sent - 5 * MS, ",,,"
            for peer in range(1, 5):
                yield step, "recv", sent + (1 + peer) * US, f"{peer},0,0,8"


def rows(ahead):
    for rank in range(5):
        start = offset = AHEAD_NS if rank == ahead else 0
        for step, op, end, rest in events(rank):
            yield f"{rank},{rank},{step},{op},work,{start},{offset + end},{rest},\n"
            start = offset + end


def check(home, control):
    total_ns = home.table("star", rows(2 if control else 0))["total_ns"]
    error_ns = total_ns - STEPS * STEP_NS
    return (
        abs(error_ns) < MS,
        abs(error_ns - AHEAD_NS) < MS,
        f"a run of {ms(STEPS * STEP_NS)}",
        ms(total_ns),
    )


main(check)
