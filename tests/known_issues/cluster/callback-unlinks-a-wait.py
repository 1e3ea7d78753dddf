"""A wait loses its dependency if a generalized request's callback communicates within it.

Rank 1 waits for rank 0's stall of 2 s in such a wait, so trimming the stall gives nothing back.
"""

from pathlib import Path

import kit

JOB = """
#include <mpi.h>
#include <unistd.h>
static MPI_Request inner;
int query(void *state, MPI_Status *status) { return 0; }
int cancel(void *state, int is_complete) { return 0; }
int release(void *state) { return CONTROL ? 0 : MPI_Wait(&inner, MPI_STATUS_IGNORE); }

int main(int argc, char **argv) {
    int rank, words[2];
    MPI_Request requests[2];
    MPI_Status statuses[2];
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int step = 1; step <= 10; step++) {
        MPI_Pcontrol(7001);
        MPI_Irecv(&words[0], 1, MPI_INT, !rank, 0, MPI_COMM_WORLD, &inner);
        MPI_Irecv(&words[1], 1, MPI_INT, !rank, 1, MPI_COMM_WORLD, &requests[0]);
        MPI_Grequest_start(query, release, cancel, 0, &requests[1]);
        MPI_Grequest_complete(requests[1]);
        MPI_Send(&step, 1, MPI_INT, !rank, 0, MPI_COMM_WORLD);
        usleep(rank == 0 && step == 5 ? 2000000 : 3000);
        MPI_Send(&step, 1, MPI_INT, !rank, 1, MPI_COMM_WORLD);
        MPI_Waitall(2, requests, statuses);
        MPI_Wait(&inner, MPI_STATUS_IGNORE);
    }
    return MPI_Finalize();
}
"""


def check() -> tuple[bool, str, str]:
    Path("job.c").write_text(JOB)
    kit.shell(f"mpicc.mpich -DCONTROL={int(kit.CONTROL)} job.c -o job")
    kit.cli("record --name t -- mpirun.mpich -n 2 ./job", {"UCX_TLS": "self,sm"}).must()
    recorded_ns = kit.cli("traces t").must()["total_ns"]
    trimmed_ns = kit.cli("run t --trim rank=0,over=1s,to=3ms").must()["total_ns"]
    gain_s = (recorded_ns - trimmed_ns) / 1e9
    return gain_s > 1, "a gain of about 2 s", f"{gain_s:.1f} s"


kit.main(check)
