/* Each rank in turn stops its agent, and makes ARGV[1] calls. It fails if the recorder has asked for
 * over 0.6 s of naps in all ranks together. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static __thread long napped_ns;

int nanosleep(const long *time, void *left) {
    return napped_ns += time[1], syscall(SYS_nanosleep, time, left);
}

int clock_nanosleep(int clock, int flags, const long *time, void *left) {
    return napped_ns += time[1], syscall(SYS_clock_nanosleep, clock, flags, time, left), 0;
}

static void scan(const char *path, int number, const char *format, void *value) {
    char name[64];
    sprintf(name, path, number);
    FILE *file = fopen(name, "r");
    if (!file || fscanf(file, format, value) != 1) abort();
    fclose(file);
}

int main(int argc, char **argv) {
    int rank, ranks, agent;
    long own_ns = 0, all_ns;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    scan("agent-%d", rank, "%d", &agent);
    for (int turn = 0; turn < ranks; turn++) {
        if (rank == turn) {
            kill(agent, SIGSTOP);
            for (char state = 0; state != 'T';) scan("/proc/%d/stat", agent, "%*d %*s %c", &state);
            napped_ns = 0;
            for (int call = atoi(argv[1]); call--;) MPI_Send(&call, 1, MPI_INT, MPI_PROC_NULL, 0, MPI_COMM_WORLD);
            own_ns = napped_ns;
            kill(agent, SIGCONT);
        }
        MPI_Barrier(MPI_COMM_WORLD);
    }
    MPI_Allreduce(&own_ns, &all_ns, 1, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
    MPI_Finalize();
    return all_ns > 600000000;
}
