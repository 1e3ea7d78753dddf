/* Rank 1 loses 300 ms in step 10 and 0.6 s in step 20, at two lines that both lead to sum(), and in
   step 30 before a library's call. Rank 2 is always slower in physics(). */
#include <mpi.h>
#include <ripplecast.h>
#include <unistd.h>

int rank, step;

__attribute__((noinline)) void sum(void) {
  int value = 1;
  MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD); /* sum */
}

static inline __attribute__((always_inline)) void dynamics(void) {
  usleep(rank == 1 && step == 10 ? 330000 : 30000);
  sum(); /* dynamics */
}

__attribute__((noinline)) void physics(void) {
  usleep(rank == 1 && step == 20 ? 600000 : rank == 2 ? 20000 : 2000);
  sum(); /* physics */
}

__attribute__((noinline)) void H5Fflush(void) { MPI_Barrier(MPI_COMM_WORLD); }

int main(int argc, char **argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (step = 1; step <= 40; step++) {
    ripplecast_next_step();
    dynamics(); /* to dynamics */
    physics();  /* to physics */
    if (rank == 1 && step == 30) usleep(300000);
    H5Fflush(); /* to library */
  }
  MPI_Finalize();
}
