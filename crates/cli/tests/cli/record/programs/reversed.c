/* A program, or with -DTOOL a tool that reverses its world in the calls that name a rank. Only two
 * ranks make such a call. */
#include <mpi.h>

#ifdef TOOL
static MPI_Comm world;
int MPI_Init(int *count, char ***words) {
    int rank;
    PMPI_Init(count, words);
    PMPI_Comm_rank(MPI_COMM_WORLD, &rank);
    return PMPI_Comm_split(MPI_COMM_WORLD, 0, -rank, &world);
}
int MPI_Comm_rank(MPI_Comm comm, int *rank) { return PMPI_Comm_rank(world, rank); }
int MPI_Comm_size(MPI_Comm comm, int *size) { return PMPI_Comm_size(world, size); }
int MPI_Sendrecv_replace(void *data, int count, MPI_Datatype type, int to, int sent, int from,
                         int tag, MPI_Comm comm, MPI_Status *status) {
    return PMPI_Sendrecv_replace(data, count, type, to, sent, from, tag, world, status);
}
int MPI_Finalize(void) { return PMPI_Finalize(); }
#else
int main(int argc, char **argv) {
    int rank, data = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int step = 0; step < 3; step++) {
        MPI_Pcontrol(7001);
        if (rank < 2)
            MPI_Sendrecv_replace(&data, 1, MPI_INT, !rank, 0, !rank, 0, MPI_COMM_WORLD,
                                 MPI_STATUS_IGNORE);
        MPI_Barrier(MPI_COMM_WORLD);
    }
    return MPI_Finalize();
}
#endif
