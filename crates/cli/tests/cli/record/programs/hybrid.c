/* Three threads a rank share each step's work. With "bound" they have one core, and with "late" rank 1 comes late to MPI.
 * With "bound-early" they share only start-up's work. With "bound-anew" two are made in each step.
 * With a second word, rank 1 dies in step 25. */
#define _GNU_SOURCE
#include <mpi.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>
#include "ripplecast.h"

__attribute__((noipa)) static void work(long rounds) {
    for (volatile long round = 0; round < rounds; round++) {}
}

static void work_for(double seconds) {
    struct timespec began, now;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &began);
    do work(100000), clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
    while (now.tv_sec - began.tv_sec + 1e-9 * (now.tv_nsec - began.tv_nsec) < seconds);
}

static void *take_part(void *unused) { return work_for(0.04), unused; }

int main(int argc, char **argv) {
    int rank, given, is_late = !strcmp(argv[1], "late");
    const char *launched = getenv("PMIX_RANK") ? getenv("PMIX_RANK") : getenv("PMI_RANK");
    if (is_late && atoi(launched) == 1) usleep(1500000);
    MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &given);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (!strncmp(argv[1], "bound", 5)) {
        cpu_set_t one;
        CPU_ZERO(&one);
        CPU_SET(sched_getcpu(), &one);
        sched_setaffinity(0, sizeof one, &one);
    }
    int is_early = !strcmp(argv[1], "bound-early");
    if (is_early) {
#pragma omp parallel num_threads(3)
        work_for(0.7);
    }
    ripplecast_enter("read_grid");
    if (is_late && rank == 0) usleep(700000);
    ripplecast_leave();
    MPI_Barrier(MPI_COMM_WORLD);
    for (int step = 0; step < 30; step++) {
        ripplecast_next_step();
        if (is_early) {
            work_for(0.1);
        } else if (!strcmp(argv[1], "bound-anew")) {
            pthread_t team[2];
            for (int at = 0; at < 2; at++) pthread_create(team + at, 0, take_part, 0);
            take_part(0);
            for (int at = 0; at < 2; at++) pthread_join(team[at], 0);
        } else {
#pragma omp parallel num_threads(3)
            work(8000000);
        }
        if (argc > 2 && rank == 1 && step == 24) raise(SIGKILL);
        MPI_Barrier(MPI_COMM_WORLD);
    }
    return MPI_Finalize();
}
