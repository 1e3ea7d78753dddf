/* Two threads of rank 1 serve one tag, and the requests come after 3 s. With -DTOOL, a tool that
 * holds the first receive up until the second has been posted. */
#include <mpi.h>
#include <pthread.h>
#include <unistd.h>

#define WORLD MPI_COMM_WORLD
#ifdef TOOL
int MPI_Recv(void *data, int count, MPI_Datatype type, int from, int tag, MPI_Comm comm, MPI_Status *status) {
    static _Atomic int calls;
    if (tag == 0 && !calls++) sleep(1);
    return PMPI_Recv(data, count, type, from, tag, comm, status);
}
int MPI_Finalize(void) { return PMPI_Finalize(); }
#else
static void *serve(void *unused) {
    int word;
    MPI_Recv(&word, 1, MPI_INT, 0, 0, WORLD, MPI_STATUS_IGNORE);
    MPI_Send(&word, 1, MPI_INT, 0, 1, WORLD);
    return NULL;
}

int main(void) {
    int rank;
    pthread_t threads[2];
    MPI_Init_thread(NULL, NULL, MPI_THREAD_MULTIPLE, &(int){0});
    MPI_Comm_rank(WORLD, &rank);
    for (int i = 0; rank == 1 && i < 2; i++) pthread_create(threads + i, NULL, serve, NULL), usleep(100000);
    for (int step = 0; step < 30; step++) MPI_Pcontrol(7001), usleep(100000), MPI_Barrier(WORLD);
    for (int i = 0; i < 2; i++) {
        if (rank == 1) pthread_join(threads[i], NULL);
        else MPI_Send(&i, 1, MPI_INT, 1, 0, WORLD), MPI_Recv(&(int){0}, 1, MPI_INT, 1, 1, WORLD, MPI_STATUS_IGNORE);
    }
    return MPI_Finalize();
}
#endif
