/* Two threads of rank 1 serve one tag, and the requests come after 3 s. With -DTOOL, a tool that
 * holds the first receive up until the second has been posted. The argument has a letter for each
 * thread: b if it blocks, r for a request, and w for one from any source. */
#include <mpi.h>
#include <pthread.h>
#include <unistd.h>

#define WORLD MPI_COMM_WORLD
#ifdef TOOL
static _Atomic int calls;
int MPI_Recv(void *data, int count, MPI_Datatype type, int from, int tag, MPI_Comm comm, MPI_Status *status) {
    if (tag == 0 && !calls++) sleep(1);
    return PMPI_Recv(data, count, type, from, tag, comm, status);
}
int MPI_Irecv(void *data, int count, MPI_Datatype type, int from, int tag, MPI_Comm comm, MPI_Request *request) {
    if (!calls++) usleep(500000);
    return PMPI_Irecv(data, count, type, from, tag, comm, request);
}
int MPI_Finalize(void) { return PMPI_Finalize(); }
#else
static _Atomic int are_steps_over;
static void *serve(void *way) {
    int word;
    MPI_Request request = MPI_REQUEST_NULL;
    if (*(char *)way == 'b') MPI_Recv(&word, 1, MPI_INT, 0, 0, WORLD, MPI_STATUS_IGNORE);
    else MPI_Irecv(&word, 1, MPI_INT, *(char *)way == 'w' ? MPI_ANY_SOURCE : 0, 0, WORLD, &request);
    /* A wait that lasted for steps would be in the background, and hold nobody up. */
    while (!are_steps_over) usleep(1000);
    if (request != MPI_REQUEST_NULL) MPI_Wait(&request, MPI_STATUS_IGNORE);
    MPI_Send(&word, 1, MPI_INT, 0, 1, WORLD);
    return NULL;
}

int main(int argc, char **argv) {
    int rank;
    pthread_t threads[2];
    MPI_Init_thread(NULL, NULL, MPI_THREAD_MULTIPLE, &(int){0});
    MPI_Comm_rank(WORLD, &rank);
    for (int i = 0; rank == 1 && i < 2; i++) pthread_create(threads + i, NULL, serve, argv[1] + i), usleep(100000);
    for (int step = 0; step < 30; step++) MPI_Pcontrol(7001), usleep(100000), MPI_Barrier(WORLD);
    are_steps_over = 1;
    for (int i = 0; i < 2; i++) {
        if (rank == 1) pthread_join(threads[i], NULL);
        else MPI_Send(&i, 1, MPI_INT, 1, 0, WORLD), MPI_Recv(&(int){0}, 1, MPI_INT, 1, 1, WORLD, MPI_STATUS_IGNORE);
    }
    return MPI_Finalize();
}
#endif
