/* From step 50 of 300 on, threads of rank 0 stay in a send, an exchange and a collective. The job then
   stands still for as long as the file "run" exists. */
#include <mpi.h>
#include <pthread.h>
#include <ripplecast.h>
#include <unistd.h>

static int rank;
static MPI_Comm aside;

static void *offer(void *unused) {
  int words[3] = {0};
  if (rank == 0) MPI_Ssend(words, 3, MPI_INT, 1, 9, aside);
  if (rank == 1) MPI_Recv(words, 3, MPI_INT, 0, 9, aside, MPI_STATUS_IGNORE);
  return 0;
}

static void *swap(void *unused) {
  int word = 0;
  MPI_Sendrecv_replace(&word, 1, MPI_INT, !rank, 8, !rank, 8, aside, MPI_STATUS_IGNORE);
  return 0;
}

static void *sum(void *unused) {
  int word = 0;
  MPI_Allreduce(MPI_IN_PLACE, &word, 1, MPI_INT, MPI_SUM, aside);
  return 0;
}

int main(int argc, char **argv) {
  void *(*calls[])(void *) = {offer, swap, sum};
  pthread_t helpers[3];
  int level;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_dup(MPI_COMM_WORLD, &aside);
  for (int step = 1; step <= 301; step++) {
    ripplecast_next_step();
    for (int at = 0; at < 3 && step == 50 && rank == 0; at++) pthread_create(helpers + at, 0, calls[at], 0);
    usleep(5000);
    MPI_Barrier(MPI_COMM_WORLD);
  }
  while (access("run", F_OK) == 0) usleep(100000);
  for (int at = 0; at < 3; at++) rank ? (void)calls[at](0) : (void)pthread_join(helpers[at], 0);
  MPI_Finalize();
}
