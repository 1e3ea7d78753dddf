/* Steps of 10 ms for as long as the file "run" exists. While "slow" does, rank 1 takes 30 ms, and
   while "hang" does, it stays outside MPI. */
#include <mpi.h>
#include <ripplecast.h>
#include <unistd.h>

static int told(const char *name) { return access(name, F_OK) == 0; }

int main(int argc, char **argv) {
  int rank, goes_on = 1;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  while (goes_on) {
    ripplecast_next_step();
    usleep(rank == 1 && told("slow") ? 30000 : 10000);
    while (rank == 1 && told("hang")) usleep(100000);
    goes_on = told("run");
    MPI_Allreduce(MPI_IN_PLACE, &goes_on, 1, MPI_INT, MPI_MIN, MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
