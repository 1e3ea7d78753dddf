"""A wrapper makes eight sums a step over all ranks, and one over a row."""

from kit import MS, US, Job, ask, conclude, packed


def program(rank):
    for _ in rank.steps(40):
        rank.compute("dyn", 2 * MS + rank.number * US)
        for _ in range(8):
            rank.compute("local", 2 * US)
            yield from rank.collective("allreduce", "global_sum", 200 * US, 8)
        yield from rank.collective("allreduce", "global_sum", 20 * US, 8, 1 + rank.number // 4, 4)


advice = ask(Job(16, program, packed(4)).rows, "advise")
conclude("keep" in str(advice), "advice to pack the eight sums", advice["answer"])
