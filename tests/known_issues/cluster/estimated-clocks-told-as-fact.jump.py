"""A clock that jumps back gives its rank wrong compute or waiting.

Rank 1 computes for 10 ms a step, and waits 5 ms for rank 0.
Its clock is set back by 4 ms while it waits in step 20.
"""

import kit

MS = 1_000_000


def check() -> tuple[bool, str, str]:
    rows: list[list[object]] = []
    for rank in (0, 1):
        for step in range(40):
            start = step * 15 * MS
            before, after = (4 * MS * (rank == 1 and at > 20) for at in (step, step + 1))
            sent = start + (15 * MS - 3000 if rank == 0 else 10 * MS) - before
            rows += [
                [rank, step, "compute", "work", start - before, sent],
                [rank, step, "send", "halo", sent, sent + 500, 1 - rank, 0, 8],
                [rank, step, "recv", "halo", sent + 500, start + 15 * MS - after, 1 - rank, 0, 8],
            ]
    kit.cli(f"import {kit.table('job.csv', rows)} --name job")
    ranks = kit.cli("waits job --steps 25..29 --ranks 1").json["ranks"]
    first = kit.cli("waits job --steps 5..9 --ranks 1").json["ranks"]
    got = [own[0][key] // 5000 for own in (first, ranks) for key in ("compute_ns", "waiting_ns")]
    holds = all(abs(us - right) < 200 for us, right in zip(got, [10_000, 5_000] * 2))
    return holds, "10,000 us of compute and 5,000 of waiting a step, before and after", str(got)


kit.main(check)
