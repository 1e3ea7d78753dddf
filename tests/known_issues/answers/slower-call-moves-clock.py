"""Small one-way messages that really take 5 ms are taken for a clock that is ahead.

Rank 1 waits for a message from rank 0 in each step. In the control, messages take 0.5 ms.
"""

from kit import MS, US, main, ms

STEPS, STEP_NS = 40, 10 * MS


def rows(flight_ns, early_ns=0):
    """Rank 1 starts `early_ns` before rank 0, and each counts time from its own start."""
    start = 0
    for step in range(STEPS):
        sent = (step + 1) * STEP_NS - US
        yield f"0,0,{step},compute,work,{step * STEP_NS},{sent},,,,,\n"
        yield f"0,0,{step},send,work,{sent},{sent + US},1,0,0,8,\n"
        ready, end = start + (4 + step % 3) * MS, early_ns + sent + flight_ns
        yield f"1,1,{step},compute,work,{start},{ready},,,,,\n"
        yield f"1,1,{step},recv,work,{ready},{end},0,0,0,8,\n"
        start = end


def check(home, control):
    flight_ns = 500 * US if control else 5 * MS
    # A job on a quick network has the same rows, so no rule is right for both.
    assert list(rows(flight_ns)) == list(rows(2 * US, early_ns=flight_ns - 2 * US))
    home.table("t", rows(flight_ns))
    table = home.text("export", "t", "--format", "csv", "--output", "-").splitlines()
    send, receive = (next(it.split(",") for it in table if op in it) for op in ("send", "recv"))
    got_ns = int(receive[6]) - int(send[5])
    return got_ns == flight_ns, 0 < got_ns < 10 * US, f"a message of {ms(flight_ns)}", ms(got_ns)


main(check)
