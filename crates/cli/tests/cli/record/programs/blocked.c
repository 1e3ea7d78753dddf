/* From step 50 of 300 on, threads of rank 0 stay in calls of many kinds, of which one will fail. The job
   then stands still for as long as the file "run" exists. */
#include <mpi.h>
#include <pthread.h>
#include <ripplecast.h>
#include <unistd.h>

enum { OFFER, SWAP, SUM, GATHER, EXCHANGE, NEIGHBOURS, ACROSS, GROUP, WINDOW, FREE, OPEN, MISS, KINDS };

static int rank;
static MPI_Comm comms[KINDS];
static MPI_Group all;
static MPI_Win windows[2];

static void *call(void *own) {
  MPI_Comm comm = *(MPI_Comm *)own, made;
  MPI_File file;
  int in[3] = {0}, out[3] = {0}, counts[] = {1, 1}, places[] = {0, 1}, *memory;
  switch ((MPI_Comm *)own - comms) {
    case OFFER: rank ? MPI_Recv(in, 3, MPI_INT, 0, 9, comm, MPI_STATUS_IGNORE) : MPI_Ssend(out, 3, MPI_INT, 1, 9, comm); break;
    case SWAP: MPI_Sendrecv_replace(in, 1, MPI_INT, !rank, 8, !rank, 8, comm, MPI_STATUS_IGNORE); break;
    case SUM: MPI_Allreduce(MPI_IN_PLACE, in, 1, MPI_INT, MPI_SUM, comm); break;
    case GATHER: MPI_Allgatherv(MPI_IN_PLACE, 1, MPI_INT, in, counts, places, MPI_INT, comm); break;
    case EXCHANGE: MPI_Alltoallv(out, counts, places, MPI_INT, in, counts, places, MPI_INT, comm); break;
    case NEIGHBOURS: MPI_Neighbor_allgather(out, 1, MPI_INT, in, 1, MPI_INT, comm); break;
    case ACROSS: MPI_Allreduce(out, in, 1, MPI_INT, MPI_SUM, comm); break;
    case GROUP: MPI_Comm_create_group(comm, all, 5, &made), MPI_Barrier(made); break;
    case WINDOW: MPI_Win_allocate(4, 4, MPI_INFO_NULL, comm, &memory, windows), MPI_Win_free(windows); break;
    case FREE: MPI_Win_free(windows + 1); break;
    case OPEN: MPI_File_open(comm, "blocked", MPI_MODE_RDONLY, MPI_INFO_NULL, &file), MPI_File_close(&file); break;
    case MISS: MPI_File_open(comm, "absent", MPI_MODE_RDONLY, MPI_INFO_NULL, &file);
               MPI_File_open(comm, "blocked", MPI_MODE_RDONLY, MPI_INFO_NULL, &file), MPI_File_close(&file);
  }
  return 0;
}

int main(int argc, char **argv) {
  pthread_t helpers[KINDS];
  int level, two = 2, no = 0, *memory;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_group(MPI_COMM_WORLD, &all);
  for (int at = 0; at < KINDS; at++) MPI_Comm_dup(MPI_COMM_WORLD, comms + at);
  MPI_Cart_create(MPI_COMM_WORLD, 1, &two, &no, 0, comms + NEIGHBOURS);
  MPI_Intercomm_create(MPI_COMM_SELF, 0, MPI_COMM_WORLD, !rank, 7, comms + ACROSS);
  MPI_Win_allocate(4, 4, MPI_INFO_NULL, comms[FREE], &memory, windows + 1);
  for (int step = 1; step <= 301; step++) {
    ripplecast_next_step();
    for (int at = 0; at < KINDS && step == 50 && rank == 0; at++) pthread_create(helpers + at, 0, call, comms + at);
    usleep(5000);
    MPI_Barrier(MPI_COMM_WORLD);
  }
  while (access("run", F_OK) == 0) usleep(100000);
  for (int at = 0; at < KINDS && rank == 1; at++) pthread_create(helpers + at, 0, call, comms + at);
  for (int at = 0; at < KINDS; at++) pthread_join(helpers[at], 0);
  MPI_Finalize();
}
