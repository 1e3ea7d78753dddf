"""An error handler calls `exit`, which calls MPI_Finalize, and `record` says that the rank did not.

In the control no call fails.
"""

import kit

PROGRAM = """
#include <mpi.h>
#include <stdlib.h>

static void finalize(void) { MPI_Finalize(); }
static void give_up(MPI_Comm *comm, int *code, ...) { exit(0); }

int main(int argc, char **argv) {
  MPI_Errhandler handler;
  MPI_Init(&argc, &argv);
  atexit(finalize);
  MPI_Comm_create_errhandler(give_up, &handler);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, handler);
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Send(&argc, CONTROL ? 0 : -1, MPI_INT, MPI_PROC_NULL, 0, MPI_COMM_WORLD);
  return 0;
}
"""


def check():
    kit.compile_job(PROGRAM, CONTROL=kit.CONTROL)
    reply = kit.cli(f"record --name t -- {kit.MPIRUN} -n 1 ./job")
    assert reply.status == 200 or b"did not reach MPI_Finalize" in reply.body, reply
    return reply.status == 200, "a whole trace", reply


kit.main(check)
