"""Compute in short pieces between tests counts as waiting, if a late one of them succeeds.

Rank 1 computes 100 pieces of 0.2 ms in each step, and the test after the 90th completes a receive.
In the control, the pieces have a region of their own.
"""

from kit import MS, US, main, ms


def rows(region):
    for step in range(20):
        now, end = step * 20_020 * US, (step + 1) * 20_020 * US
        sent = now + 17_900 * US
        yield f"0,0,{step},compute,work,{now},{sent},,,,,\n"
        yield f"0,0,{step},send,main,{sent},{sent + US},1,0,0,8,\n"
        yield f"0,0,{step},allreduce,sum,{sent + US},{end},,,0,8,\n"
        yield f"1,0,{step},irecv,main,{now},{now},0,0,0,8,0\n"
        for piece in range(1, 101):
            at, request = now + piece * 200 * US, 0 if piece == 90 else ""
            yield f"1,0,{step},compute,{region},{at - 200 * US},{at - 200},,,,,\n"
            yield f"1,0,{step},test,main,{at - 200},{at},,,,,{request}\n"
        yield f"1,0,{step},allreduce,sum,{at},{end},,,0,8,\n"


def check(home, control):
    before = home.table("job", rows("work" if control else "main"))["total_ns"]
    added = home.json("run", "job", "--slow-compute", "rank=1,by=100%")["total_ns"] - before
    return abs(added - 400 * MS) < 40 * MS, 0 < added < 80 * MS, "400 ms more", ms(added)


main(check)
