/* One rank whose work is on threads that never call MPI. With `served` that is the program's first
 * thread, and another calls MPI. With `brief` they come and go, while the first sleeps between
 * barriers. With `beside` the thread that calls MPI works too. */
#define _GNU_SOURCE
#include <mpi.h>
#include <pthread.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

static _Atomic int started, over;

static void *work(void *ms) {
    for (struct timespec used = {0}; used.tv_nsec < (long)ms * 1000000;) {
        for (volatile int turn = 0; turn < 100000; turn++) {}
        clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
    }
    return NULL;
}

static void *serve(void *brief) {
    MPI_Init_thread(NULL, NULL, MPI_THREAD_MULTIPLE, &(int){0});
    started = 1;
    for (int turn = 0; brief ? turn < 20 : !over; turn++) {
        pthread_t thread;
        if (brief) pthread_create(&thread, NULL, work, (void *)15), pthread_join(thread, NULL);
        else usleep(1000);
        MPI_Barrier(MPI_COMM_WORLD);
    }
    MPI_Finalize();
    return NULL;
}

int main(int argc, char **argv) {
    pthread_t thread;
    if (!strcmp(argv[1], "brief")) return serve(argv), 0;
    if (!strcmp(argv[1], "beside")) {
        MPI_Init_thread(NULL, NULL, MPI_THREAD_FUNNELED, &(int){0});
        pthread_create(&thread, NULL, work, (void *)150);
        work((void *)150);
        while (pthread_tryjoin_np(thread, NULL)) {}
        MPI_Barrier(MPI_COMM_WORLD);
        return MPI_Finalize();
    }
    pthread_create(&thread, NULL, serve, NULL);
    while (!started) usleep(1000);
    work((void *)150), over = 1;
    return pthread_join(thread, NULL);
}
