/* Before one and the same call, rank 1 computes for a second in step 5, sleeps for one in step 10,
   and in step 15 writes to a file. */
#include <mpi.h>
#include <ripplecast.h>
#include <stdlib.h>
#include <unistd.h>

#define APART __attribute__((noinline))

APART void radiation(double seconds) {
  for (double end = MPI_Wtime() + seconds; MPI_Wtime() < end;) {} /* spins */
}

APART void coupling(int microseconds) {
  usleep(microseconds); /* sleeps */
}

int main(int argc, char **argv) {
  int rank;
  MPI_File file;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_File_open(MPI_COMM_WORLD, "out", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
  double *field = calloc(20000000, sizeof(double));
  for (int step = 1; step <= 20; step++) {
    ripplecast_next_step();
    int own = rank == 1 ? step : 0;
    radiation(own == 5 ? 1 : 0);         /* to radiation */
    coupling(own == 10 ? 999999 : 2000); /* to coupling */
    if (own == 15) MPI_File_write_at(file, 8, field, 20000000, MPI_DOUBLE, MPI_STATUS_IGNORE); /* writes */
    MPI_Barrier(MPI_COMM_WORLD);
  }
  MPI_File_close(&file);
  MPI_Finalize();
}
