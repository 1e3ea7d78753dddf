/* Rank 1 waits for rank 0, which stalls for 2 s, in a call that also frees a generalized request.
   That request's callback communicates. ARGV[1] says how, or how the rank waits. */
#include <mpi.h>
#include <string.h>
#include <unistd.h>
#define IS(name) (strcmp(how, name) == 0)
#define WORLD MPI_COMM_WORLD
static const char *how;
static MPI_Request inner;

int query(void *state, MPI_Status *status) { return 0; }
int cancel(void *state, int is_complete) { return 0; }
int release(void *state) { return IS("meets") ? MPI_Barrier(WORLD) : MPI_Wait(&inner, MPI_STATUS_IGNORE); }

int main(int argc, char **argv) {
    int rank, words[2];
    MPI_Request requests[2];
    MPI_Status statuses[2];
    how = argv[1];
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(WORLD, &rank);
    for (int step = 1; step <= 10; step++) {
        MPI_Pcontrol(7001);
        MPI_Irecv(&words[0], 1, MPI_INT, !rank, 0, WORLD, &inner);
        if (!IS("sums")) MPI_Irecv(&words[1], 1, MPI_INT, !rank, 1, WORLD, &requests[0]);
        MPI_Grequest_start(query, release, cancel, 0, &requests[1]);
        MPI_Grequest_complete(requests[1]);
        MPI_Send(&step, 1, MPI_INT, !rank, 0, WORLD);
        usleep(rank == 0 && step == 5 ? 2000000 : 3000);
        if (IS("sums")) MPI_Iallreduce(&step, &words[1], 1, MPI_INT, MPI_SUM, WORLD, &requests[0]);
        else MPI_Send(&step, 1, MPI_INT, !rank, 1, WORLD);
        if (IS("polls")) for (int done = 0; !done;) MPI_Testall(2, requests, &done, statuses);
        else MPI_Waitall(2, requests, statuses);
        MPI_Wait(&inner, MPI_STATUS_IGNORE);
    }
    return MPI_Finalize();
}
