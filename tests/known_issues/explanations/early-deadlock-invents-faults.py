"""An unmarked job stops in its second step, and the work that opens each step is called a fault.

The table has what such a job leaves: all ranks work alike, and none enters the second sum.
"""

from kit import MS, US, Job, ask, conclude, packed


def program(rank):
    for step in rank.steps(2, is_marked=False):
        rank.compute("main", 50 * MS)
        for _ in range(8):
            rank.compute("main", 3 * MS)
            yield from rank.halo(rank.ring(), 8)
        if step == 1:
            yield from rank.collective("allreduce", "main", 2 * US, 8)


findings = ask(Job(4, program, packed(4)).rows, "diagnose", importing=["--partial"])["findings"]
invented = [finding["text"] for finding in findings if (finding["gain_ns"] or 0) > 10 * MS]
conclude(not invented, "no fault", invented)
