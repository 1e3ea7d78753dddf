/* ARGV[1] steps, each of many messages to the rank itself, a sleep of ARGV[2] us and a barrier. */
#include <mpi.h>
#include <ripplecast.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char **argv) {
  MPI_Init(&argc, &argv);
  for (int step = 0; step < atoi(argv[1]); step++) {
    ripplecast_next_step();
    for (int call = 0, tag; tag = rand() % 30000, call < 150; call++)
      MPI_Sendrecv(0, 0, MPI_INT, 0, tag, 0, 0, MPI_INT, 0, tag, MPI_COMM_SELF, MPI_STATUS_IGNORE);
    usleep(atoi(argv[2]));
    MPI_Barrier(MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
