"""A profiling tool gives the program a world whose ranks are in another order.

The job runs, and `record` refuses its trace. The control leaves the tool out.
"""

import os
import subprocess

import kit

DEPENDS_ON_TIMING = True
PROGRAM = r"""
#include <mpi.h>
int main(int argc, char **argv) {
    int rank, word = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int step = 0; step < 6; step++) {
        MPI_Pcontrol(7001);
        MPI_Sendrecv_replace(&word, 1, MPI_INT, (rank + 1) % 4, 0, (rank + 3) % 4, 0,
                             MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
    return MPI_Finalize();
}
"""
TOOL = r"""
#include <mpi.h>
static MPI_Comm world;
int MPI_Init(int *argc, char ***argv) {
    int rank;
    PMPI_Init(argc, argv);
    PMPI_Comm_rank(MPI_COMM_WORLD, &rank);
    return PMPI_Comm_split(MPI_COMM_WORLD, 0, -rank, &world);
}
int MPI_Comm_rank(MPI_Comm comm, int *rank) { return PMPI_Comm_rank(world, rank); }
int MPI_Sendrecv_replace(void *data, int count, MPI_Datatype type, int to, int sent, int from,
                         int tag, MPI_Comm comm, MPI_Status *status) {
    return PMPI_Sendrecv_replace(data, count, type, to, sent, from, tag, world, status);
}
int MPI_Finalize(void) { return PMPI_Finalize(); }
"""


def check():
    for flags, source in [("-o job", PROGRAM), ("-shared -fPIC -o tool.so", TOOL)]:
        subprocess.run(f"mpicc.mpich -xc - {flags}".split(), input=source, text=True, check=True)
    if not kit.CONTROL:
        os.environ["LD_PRELOAD"] = os.path.abspath("tool.so")
    done = kit.tool("record", "--name", "t", "--", kit.LAUNCHERS["mpich"], "-n", 4, "./job")
    if done.returncode and "unmatched" not in done.stderr:
        raise RuntimeError(done.stderr)
    return not done.returncode, "a trace", "sends that match nothing" if done.returncode else "one"


kit.main(check)
