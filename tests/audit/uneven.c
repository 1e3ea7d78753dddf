// Rank 0's `heavy` sets the pace, though all ranks together spend more time in `light`.
#include <mpi.h>

// A macro, since a profile names inlined functions too.
#define SPIN(turns) for (volatile long turn = 0; turn < turns; turn++)

void heavy(void) { SPIN(60000000); }

void light(void) { SPIN(15000000); }

int main(int argc, char **argv) {
  int rank, sum;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 0; step < 20; step++) {
    if (rank) light();
    else heavy();
    MPI_Allreduce(&rank, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  }
  return MPI_Finalize();
}
