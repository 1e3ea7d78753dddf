"""In an OTF2 archive, a send moves back to the start of a call in which another thread waits.

In the control, the send begins as that call ends.
"""

import sys

from kit import REPOSITORY, US, main

sys.path.append(str(REPOSITORY / "crates/formats/tests"))


def write(job, sent_us):
    world, (zero, one) = job.world, job.ranks
    worker = job.trace.event_writer("worker", group=job.processes[0])
    with job.visit(zero, "MPI_Recv", 0, 300):
        zero.mpi_recv(300, 1, world, 0, 8)
    with job.visit(worker, "MPI_Send", sent_us, 310):
        worker.mpi_send(sent_us, 1, world, 0, 8)
    with job.visit(one, "MPI_Send", 295, 296):
        one.mpi_send(295, 0, world, 0, 8)
    with job.visit(one, "MPI_Recv", 296, 310):
        one.mpi_recv(310, 0, world, 0, 8)


def check(home, control):
    from write_archives import Job, otf2

    folder, sent_us = home.folder / "archive", 300 if control else 290
    with otf2.writer.open(str(folder), timer_resolution=10**6) as trace:
        write(Job(trace, 2), sent_us)
    home.text("import", folder, "--name", "t")
    table = home.text("export", "t", "--format", "csv", "--output", "-").splitlines()
    got_ns = next(int(it.split(",")[5]) for it in table if it[0] == "0" and "send" in it)
    return got_ns == sent_us * US, got_ns == 0, f"a send at {sent_us * US} ns", f"{got_ns} ns"


main(check)
