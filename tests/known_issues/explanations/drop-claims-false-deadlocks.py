"""An unmarked job has the calls of a PISO solver, and `--drop` with `keep=` claims a deadlock.

Its steps are found, and some ranks' steps end one sum later than the others'.
"""

import random

from kit import US, Job, command, conclude, packed, store


def halo(rank, size=800, work_us=60):
    rank.compute("before halo", work_us * US)
    yield from rank.halo(sorted([rank.number ^ 1, rank.number ^ 2]), size)


def sums(rank, count, size=8):
    for _ in range(count):
        rank.compute("before reduce", 30 * US)
        yield from rank.collective("allreduce", "reduce", 2 * US, size)


def gather_and_scatter(rank):
    if rank.number:
        rank.send("gather", 0, 1)
        yield from rank.receive("scatter", 0, 1)
        return
    for peer in (1, 2, 3):
        yield from rank.receive("gather", peer, 1)
    for peer in (1, 2, 3):
        rank.send("scatter", peer, 1)


def corrector(rank, iterations):
    calls = [halo(rank, 2400, 500), halo(rank), gather_and_scatter(rank), sums(rank, 4)]
    calls += [halo(rank), sums(rank, 1, 16), sums(rank, 3)]
    for _ in range(iterations):
        calls += [halo(rank), sums(rank, 3)]
    for call in [*calls, halo(rank), sums(rank, 2), halo(rank), halo(rank), sums(rank, 4)]:
        yield from call


def solver(rank):
    draws = random.Random(5)
    for _ in rank.steps(12, is_marked=False):
        yield from sums(rank, 2)
        yield from halo(rank, 2400, 500)
        for _ in range(2):
            yield from corrector(rank, draws.randint(20, 40))


trace = store(Job(4, solver, packed(4)).rows)
done = command("run", trace, "--drop", "call=allreduce,keep=10,step=0..")
assert done.returncode == 0 or "deadlock" in done.stderr, done.stderr
conclude(done.returncode == 0, "a prediction", repr(done.stderr))
