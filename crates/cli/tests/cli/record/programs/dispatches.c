/* One rank's main thread finds three messages of one shape. Other threads send and receive each. */
#include <mpi.h>
#include <pthread.h>
static int word;
static MPI_Request request;

void *post(void *unused) { return MPI_Isend(&word, 1, MPI_INT, 0, 1, MPI_COMM_WORLD, &request), unused; }

void *take(void *unused) {
    MPI_Recv(&(int){0}, 1, MPI_INT, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    return MPI_Wait(&request, MPI_STATUS_IGNORE), unused;
}

int main(int argc, char **argv) {
    int found;
    pthread_t thread;
    MPI_Init_thread(&argc, &argv, MPI_THREAD_SERIALIZED, &found);
    for (int turn = 0; turn < 3; turn++) {
        MPI_Iprobe(0, 1, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
        pthread_create(&thread, 0, post, 0), pthread_join(thread, 0);
        while (!found) MPI_Iprobe(0, 1, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
        pthread_create(&thread, 0, take, 0), pthread_join(thread, 0);
    }
    return MPI_Finalize();
}
