/* Steps of 10 ms for as long as the file "run" exists. While "slow" does, rank 1 takes 30 ms, and
   while "hang" does, it stays outside MPI. A thread of rank 0 waits all the while for a message,
   and one of rank 2 keeps sending some. */
#include <mpi.h>
#include <pthread.h>
#include <ripplecast.h>
#include <unistd.h>

static int told(const char *name) { return access(name, F_OK) == 0; }

static void *listen(void *unused) {
  MPI_Recv(0, 0, MPI_INT, MPI_ANY_SOURCE, 9, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  return 0;
}

static void *beat(void *unused) {
  for (; told("run"); usleep(100000))
    MPI_Sendrecv(0, 0, MPI_INT, 0, 8, 0, 0, MPI_INT, 0, 8, MPI_COMM_SELF, MPI_STATUS_IGNORE);
  return 0;
}

int main(int argc, char **argv) {
  int rank, level, goes_on = 1;
  pthread_t helper;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank != 1) pthread_create(&helper, 0, rank ? beat : listen, 0);
  while (goes_on) {
    ripplecast_next_step();
    usleep(rank == 1 && told("slow") ? 30000 : 10000);
    while (rank == 1 && told("hang")) usleep(100000);
    goes_on = told("run");
    MPI_Allreduce(MPI_IN_PLACE, &goes_on, 1, MPI_INT, MPI_MIN, MPI_COMM_WORLD);
  }
  if (rank == 1) MPI_Send(0, 0, MPI_INT, 0, 9, MPI_COMM_WORLD);
  if (rank != 1) pthread_join(helper, 0);
  MPI_Finalize();
}
