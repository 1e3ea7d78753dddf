"""A rank posts 150,000 receives and then waits for all, and the build passes `--memory`.

The control has the same messages, with 100 receives open at a time.
"""

import kit

DEPENDS_ON_TIMING = True
LIMIT_MIB = 256


def rows():
    at_once, now = 100 if kit.CONTROL else 150_000, 0
    for turn in range(450_000 // at_once):
        step = turn * at_once // 150_000
        for request in range(at_once):
            now += 100
            yield [1, step, "irecv", "", now, now + 50, 0, 0, 4, request]
        now += 1000
        yield from ([rank, step, "barrier", "", now, now + 500] for rank in range(2))
        now += 1000
        for _ in range(at_once):
            now += 100
            yield [0, step, "send", "", now, now + 50, 1, 0, 4]
        yield [1, step, "wait", "", now, now + 1000, "", "", "", " ".join(map(str, range(at_once)))]
        now += 1000


def check():
    cluster = kit.Cluster(3, f"--threads 16 --memory {LIMIT_MIB}MiB")
    got = cluster.cli(f"import {kit.table('t.csv', rows())} --name t")
    assert got.status == 200 or "memory" in got.cause, got
    peak = max(map(cluster.peak_mib, range(3)))
    return peak <= LIMIT_MIB, f"a build or a refusal within {LIMIT_MIB} MiB", f"{peak} MiB"


kit.main(check)
