/* Rank 0 has all of the critical path, and times its own parts. The others have more work together, and slack. */
#include <fcntl.h>
#include <mpi.h>
#include <stdatomic.h>
#include <stdio.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
#include "ripplecast.h"

#define KEPT __attribute__((noipa))
#define SPIN(rounds) for (volatile long round = 0; round < (rounds); round++) {}
#define TIMED(sum, call) { double began = MPI_Wtime(); call; sum += MPI_Wtime() - began; }

KEPT void physics(void) { SPIN(12000000) } /* physics */
KEPT void dot(void) { SPIN(120000) }
KEPT void stencil(void) { SPIN(180000) }
KEPT void in_the_slack(void) { SPIN(9000000) }
KEPT void late_steps(void) { SPIN(12000000) }
KEPT void nap(void) { nanosleep(&(struct timespec){0, 15000000}, 0); }

KEPT void print_field(void) {
    FILE *file = fopen("field.txt", "w");
    for (int cell = 0; cell < 30000; cell++) fprintf(file, "%.12e\n", cell / 7.);
    fclose(file);
}

KEPT void write_restart(void) {
    static char block[4 << 20];
    int file = open("restart", O_WRONLY | O_CREAT, 0600);
    for (int copy = 0; copy < 16; copy++) pwrite(file, block, sizeof block, 0);
    close(file);
}

/* A count that all ranks share, out of MPI's sight. */
static atomic_int *shared_count(void) {
    int file = open("count", O_RDWR | O_CREAT, 0600);
    ftruncate(file, sizeof(atomic_int));
    atomic_int *count = mmap(0, sizeof *count, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    close(file);
    return count;
}

/* On a busy host another rank may go without a core for a whole step, and would then be the last. */
KEPT void come_last(atomic_int *arrivals, int due) {
    while (*arrivals < due) nanosleep(&(struct timespec){0, 1000000}, 0);
}

int main(int argc, char **argv) {
    int rank, ranks;
    atomic_int *arrivals = shared_count();
    double times[7] = {0}, one = 1, sum;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    for (int step = 1; step <= 60; step++) {
        ripplecast_next_step();
        if (rank == 0) {
            TIMED(times[0], physics())
            TIMED(times[1], print_field())
            TIMED(times[2], nap())
            TIMED(times[3], write_restart())
            if (step > 40) TIMED(times[4], late_steps())
            /* Blocks far shorter than the time between samples. */
            for (int round = 0; round < 100; round++) {
                TIMED(times[5], dot())
                TIMED(times[6], stencil())
                MPI_Allreduce(&one, &sum, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_SELF);
            }
            come_last(arrivals, step * (ranks - 1));
        } else {
            in_the_slack();
            ++*arrivals;
        }
        MPI_Barrier(MPI_COMM_WORLD);
    }
    if (rank == 0) {
        unlink("count");
        FILE *file = fopen("timers.json", "w");
        fprintf(file, "{\"physics\":%f,\"print_field\":%f,\"nap\":%f,\"write_restart\":%f,\"late_steps\":%f,\"dot\":%f,\"stencil\":%f}",
                times[0], times[1], times[2], times[3], times[4], times[5], times[6]);
        fclose(file);
    }
    return MPI_Finalize();
}
