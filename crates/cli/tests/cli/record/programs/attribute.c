/* With an argument, an attribute's callback makes a collective while its communicator is freed. */
#include <mpi.h>

int flush(MPI_Comm comm, int key, void *value, void *communicates) {
    return communicates ? MPI_Allreduce(MPI_IN_PLACE, &key, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD) : 0;
}

int main(int argc, char **argv) {
    int key;
    MPI_Comm comm;
    MPI_Init(&argc, &argv);
    MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, flush, &key, argv[1]);
    MPI_Comm_dup(MPI_COMM_WORLD, &comm);
    MPI_Comm_set_attr(comm, key, 0);
    MPI_Comm_free(&comm);
    return MPI_Finalize();
}
