/* Starts a thread for each call, and fails if those leave anything allocated. */
#include <malloc.h>
#include <mpi.h>
#include <pthread.h>

enum { THREADS = 10000, SMALLEST_BLOCK = 32 };

static void *call(void *unused) {
    MPI_Sendrecv(0, 0, MPI_INT, 0, 0, 0, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    return unused;
}

static long allocated_after(int threads) {
    for (pthread_t thread; threads--; pthread_join(thread, 0)) pthread_create(&thread, 0, call, 0);
    return mallinfo2().uordblks;
}

int main(int argc, char **argv) {
    int level;
    MPI_Init_thread(&argc, &argv, MPI_THREAD_SERIALIZED, &level);
    long before = allocated_after(10), after = allocated_after(THREADS);
    MPI_Finalize();
    return after - before >= THREADS * SMALLEST_BLOCK;
}
