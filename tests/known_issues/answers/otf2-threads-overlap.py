"""In an OTF2 archive, a blocking receive goes behind one that another thread posted during it.

Both are for one sender and tag, so they swap messages. In the control, they have two tags.
"""

import sys

from kit import REPOSITORY, main

sys.path.append(str(REPOSITORY / "crates/formats/tests"))


def write(job, tag):
    world, (sender, receiver) = job.world, job.ranks
    worker = job.trace.event_writer("worker", group=job.processes[1])
    with job.visit(receiver, "MPI_Recv", 0, 30):
        receiver.mpi_recv(30, 0, world, 0, 8)
    with job.visit(receiver, "MPI_Send", 40, 41):
        receiver.mpi_send(40, 0, world, 0, 8)
    with job.visit(worker, "MPI_Irecv", 10, 11):
        worker.mpi_irecv_request(10, 7)
    with job.visit(worker, "MPI_Wait", 50, 70):
        worker.mpi_irecv(70, 0, world, tag, 8, 7)
    with job.visit(sender, "MPI_Send", 20, 21):
        sender.mpi_send(20, 1, world, 0, 8)
    with job.visit(sender, "MPI_Recv", 21, 50):
        sender.mpi_recv(50, 1, world, 0, 8)
    with job.visit(sender, "MPI_Send", 60, 61):
        sender.mpi_send(60, 1, world, tag, 8)


def check(home, control):
    from write_archives import Job, otf2

    folder = home.folder / "archive"
    with otf2.writer.open(str(folder), timer_resolution=10**6) as trace:
        write(Job(trace, 2), int(control))
    done = home.attempt("import", folder, "--name", "t")
    got = done.stderr.strip().rpartition("\n")[2] if done.returncode else "an import"
    return done.returncode == 0, "has a cycle" in got, "an import", got


main(check)
