"""Ten ranks each post 150,000 receives and then wait for all, and the build passes `--memory`.

The control has the same messages, with 100 receives open at a time.
"""

import kit

DEPENDS_ON_TIMING = True
LIMIT_MIB = 256


def rows():
    at_once = 100 if kit.CONTROL else 150_000
    for sender in range(0, 20, 2):
        now, receiver = 0, sender + 1
        for _ in range(150_000 // at_once):
            for request in range(at_once):
                now += 100
                yield [receiver, 0, "irecv", "", now, now + 50, sender, 0, 4, request]
            now += 1000
            yield from ([rank, 0, "barrier", "", now, now + 500] for rank in (sender, receiver))
            now += 1000
            for _ in range(at_once):
                now += 100
                yield [sender, 0, "send", "", now, now + 50, receiver, 0, 4]
            requests = " ".join(map(str, range(at_once)))
            yield [receiver, 0, "wait", "", now, now + 1000, "", "", "", requests]
            now += 1000


def check():
    cluster = kit.Cluster(3, f"--threads 16 --memory {LIMIT_MIB}MiB")
    got = cluster.cli(f"import {kit.table('t.csv', rows())} --name t")
    assert got.status == 200 or "memory" in got.cause, got
    peak = max(map(cluster.peak_mib, range(3)))
    return peak <= LIMIT_MIB, f"a build or a refusal within {LIMIT_MIB} MiB", f"{peak} MiB"


kit.main(check)
