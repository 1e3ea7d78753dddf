/* Rank 0 has all of the critical path, and times its own parts. The others have more work together, and slack. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>
#include "ripplecast.h"

#define KEPT __attribute__((noipa))
#define SPIN(rounds) for (volatile long round = 0; round < (rounds); round++) {}
#define TIMED(sum, call) { double began = MPI_Wtime(); call; sum += MPI_Wtime() - began; }

KEPT void physics(void) { SPIN(12000000) } /* physics */
KEPT void dot(void) { SPIN(30000) }
KEPT void stencil(void) { SPIN(90000) }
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

int main(int argc, char **argv) {
    int rank;
    double times[7] = {0}, one = 1, sum;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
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
        } else in_the_slack();
        MPI_Barrier(MPI_COMM_WORLD);
    }
    if (rank == 0) {
        FILE *file = fopen("timers.json", "w");
        fprintf(file, "{\"physics\":%f,\"print_field\":%f,\"nap\":%f,\"write_restart\":%f,\"late_steps\":%f,\"dot\":%f,\"stencil\":%f}",
                times[0], times[1], times[2], times[3], times[4], times[5], times[6]);
        fclose(file);
    }
    return MPI_Finalize();
}
