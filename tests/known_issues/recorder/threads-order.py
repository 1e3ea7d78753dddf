"""Two threads receive on one tag, one with `MPI_Irecv`, and the first message comes after 3 s.

A tool holds the `MPI_Irecv` up until the other has been posted. The valid job is refused
as a cycle. The control leaves the tool out.
"""

import os
import subprocess

import kit

DEPENDS_ON_TIMING = True
SOURCE = r"""
#include <mpi.h>
#include <pthread.h>
#include <unistd.h>
#define WORLD MPI_COMM_WORLD
static void *serve(void *blocks) {
    int word;
    MPI_Request request = MPI_REQUEST_NULL;
    if (blocks) MPI_Recv(&word, 1, MPI_INT, 0, 0, WORLD, MPI_STATUS_IGNORE);
    else MPI_Irecv(&word, 1, MPI_INT, 0, 0, WORLD, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    MPI_Send(&word, 1, MPI_INT, 0, 1, WORLD);
    return 0;
}
int main(void) {
    int rank, word;
    pthread_t threads[2];
    MPI_Init_thread(0, 0, MPI_THREAD_MULTIPLE, &word);
    MPI_Comm_rank(WORLD, &rank);
    for (long i = 0; rank == 1 && i < 2; i++)
        pthread_create(threads + i, 0, serve, (void *)i), usleep(100000);
    for (int step = 0; step < 30; step++) MPI_Pcontrol(7001), usleep(100000), MPI_Barrier(WORLD);
    for (int i = 0; rank == 0 && i < 2; i++) {
        MPI_Send(&i, 1, MPI_INT, 1, 0, WORLD);
        MPI_Recv(&word, 1, MPI_INT, 1, 1, WORLD, MPI_STATUS_IGNORE);
    }
    for (int i = 0; rank == 1 && i < 2; i++) pthread_join(threads[i], 0);
    return MPI_Finalize();
}
"""
TOOL = r"""
#include <mpi.h>
#include <unistd.h>
int MPI_Irecv(void *data, int count, MPI_Datatype type, int from, int tag, MPI_Comm comm,
              MPI_Request *request) {
    usleep(300000);
    return PMPI_Irecv(data, count, type, from, tag, comm, request);
}
int MPI_Finalize(void) { return PMPI_Finalize(); }
"""


def check():
    job = kit.job("mpich", 2, SOURCE)
    line = "mpicc.mpich -xc - -shared -fPIC -o tool.so"
    subprocess.run(line.split(), input=TOOL, text=True, check=True)
    if not kit.CONTROL:
        os.environ["LD_PRELOAD"] = os.path.abspath("tool.so")
    done = kit.tool("record", "--name", "t", "--", *job)
    assert done.returncode == 0 or "has a cycle" in done.stderr, done.stderr[-500:]
    return not done.returncode, "a trace", "a cycle" if done.returncode else "one"


kit.main(check)
