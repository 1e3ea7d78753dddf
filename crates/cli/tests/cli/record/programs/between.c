/* Between the even ranks and the odd ones, only ranks 0 and 1 exchange anything. Then reduces. */
#include <mpi.h>

static int out[1000], in[1000];
static void keep(void *from, void *to, int *count, MPI_Datatype *type) {}

int main(void) {
    int rank, places[2] = {0, 0};
    MPI_Comm half, inter;
    MPI_Request request;
    MPI_Op own;
    MPI_Init(0, 0);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_split(MPI_COMM_WORLD, rank % 2, rank, &half);
    MPI_Intercomm_create(half, 0, MPI_COMM_WORLD, 1 - rank % 2, 5, &inter);
    int counts[2] = {rank < 2, 0};
    MPI_Alltoallv(out, counts, places, MPI_INT, in, counts, places, MPI_INT, inter);
    MPI_Ialltoallv(out, counts, places, MPI_INT, in, counts, places, MPI_INT, inter, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    MPI_Op_create(keep, 1, &own);
    MPI_Reduce(out, in, 1000, MPI_INT, own, 0, MPI_COMM_WORLD);
    MPI_Reduce(out, in, 1, MPI_INT, own, 0, MPI_COMM_WORLD);
    MPI_Reduce(out, in, 1000, MPI_INT, MPI_SUM, 0, MPI_COMM_WORLD);
    return MPI_Finalize();
}
