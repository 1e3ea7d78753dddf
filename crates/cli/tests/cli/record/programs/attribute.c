/* Callbacks make calls within others. The argument says which: see `main`. */
#include <mpi.h>
#include <string.h>
#define APART __attribute__((noipa))
static int rank, in, out;
static MPI_Comm inner;

/* At -O2 it ends with a jump. */
APART int flush(MPI_Comm comm, int key, void *value, void *state) {
    return MPI_Allreduce(&in, &out, 1, MPI_INT, MPI_MAX, comm);
}

APART int swap(MPI_Comm comm, int key, void *value, void *state) {
    MPI_Request requests[2];
    MPI_Irecv(&out, 1, MPI_INT, MPI_ANY_SOURCE, 5, comm, &requests[0]);
    MPI_Isend(&in, 1, MPI_INT, !rank, 5, comm, &requests[1]);
    MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
    MPI_Comm_free(&inner);
    return 0;
}

APART int query(void *state, MPI_Status *status) { return 0; }
APART int cancel(void *state, int is_complete) { return 0; }
APART int sum(void *state) { return flush(MPI_COMM_WORLD, 0, 0, 0); }
APART int drop(void *state) { return MPI_Comm_free(&inner) != 0; }

APART int copy(MPI_Comm comm, int key, void *state, void *old, void *new, int *is_copied) {
    return *is_copied = MPI_Barrier(MPI_COMM_WORLD);
}

APART void handle(MPI_Comm *comm, int *code, ...) { MPI_Barrier(MPI_COMM_WORLD); }

APART MPI_Comm with(MPI_Comm_copy_attr_function *copies, MPI_Comm_delete_attr_function *deletes) {
    int key;
    MPI_Comm comm;
    MPI_Comm_create_keyval(copies, deletes, &key, 0);
    MPI_Comm_dup(MPI_COMM_WORLD, &comm);
    MPI_Comm_set_attr(comm, key, 0);
    return comm;
}

int main(int argc, char **argv) {
    MPI_Comm comm;
    MPI_Errhandler handler;
    MPI_Request request = MPI_REQUEST_NULL;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (!strcmp(argv[1], "free")) {
        inner = with(MPI_COMM_NULL_COPY_FN, flush);
        comm = with(MPI_COMM_NULL_COPY_FN, swap);
        MPI_Comm_free(&comm);
    } else if (!strcmp(argv[1], "late") || !strcmp(argv[1], "quiet")) {
        MPI_Comm_dup(MPI_COMM_WORLD, &inner);
        MPI_Grequest_free_function *ends = *argv[1] == 'l' ? sum : drop;
        if (rank == 0) MPI_Grequest_start(query, ends, cancel, 0, &request), MPI_Grequest_complete(request);
        else ends(0);
        MPI_Wait(&request, MPI_STATUS_IGNORE);
    } else if (!strcmp(argv[1], "persistent")) {
        /* MPICH runs rank 0's callback only when it frees the request. */
        comm = with(MPI_COMM_NULL_COPY_FN, flush);
        if (rank == 0) MPI_Recv_init(&argc, 1, MPI_INT, 1, 7, comm, &request);
        MPI_Comm_free(&comm);
        if (rank == 0) MPI_Request_free(&request);
    } else if (!strcmp(argv[1], "copy")) {
        MPI_Comm_dup(with(copy, MPI_COMM_NULL_DELETE_FN), &comm);
    } else {
        MPI_Comm_create_errhandler(handle, &handler);
        MPI_Comm_set_errhandler(MPI_COMM_WORLD, handler);
        MPI_Send(&in, 1, MPI_INT, 9, 0, MPI_COMM_WORLD);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    return MPI_Finalize();
}
