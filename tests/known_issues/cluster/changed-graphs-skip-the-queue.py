"""Every rank sends rank 0 a message, and the work of `order=best` grows as the ranks' square.

In the control each rank sends to a neighbour.
"""

import kit

DEPENDS_ON_TIMING = True
FEW, MANY = 8_192, 65_536
WORK_NS = 10_000_000


def rows(ranks):
    step_ns = ranks * 1000 + 2 * WORK_NS
    for rank in range(ranks):
        target = rank & ~1 if kit.CONTROL else 0
        sources = [] if rank != target else [rank + 1] if kit.CONTROL else range(1, ranks)
        calls = [("recv", source) for source in sources] or [("send", target)]
        for step in range(3):
            place = rank, rank // 32, step
            now = step * step_ns + WORK_NS + 10_000 * (rank == target)
            yield *place, "compute", "work", step * step_ns, now
            for op, peer in calls:
                yield *place, op, "gather", now, now + 1000, peer, 1, 800
                now += 1000
            yield *place, "barrier", "sync", now, (step + 1) * step_ns


def check():
    cluster = kit.Cluster(flags="--alone --threads 1 --memory 3GiB")
    cluster.start(0)
    assert cluster.ready(0)

    def cpu_seconds_to_place(ranks):
        cluster.cli(f"import {kit.table('t.csv', rows(ranks))} --name t{ranks}").must()
        cluster.cli(f"diagnose t{ranks}").must()
        before = cluster.cpu_seconds(0)
        cluster.cli(f"run t{ranks} --place order=best").must()
        return cluster.cpu_seconds(0) - before

    few, many = map(cpu_seconds_to_place, (FEW, MANY))
    most = 2 * few * MANY / FEW
    return many <= most, f"at most {most:.1f} s of CPU, after {few:.2f} s", f"{many:.1f} s"


kit.main(check)
