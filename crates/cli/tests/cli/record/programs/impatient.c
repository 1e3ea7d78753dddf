/* Once there is a file go-on, it fills a part of the recorder's ring, and 5 s later the rest. It fails
 * if the recorder naps then, as it does while it waits for room. */
#include <mpi.h>
#include <sys/syscall.h>
#include <unistd.h>

static __thread int naps;

int nanosleep(const void *time, void *left) { return naps++, syscall(SYS_nanosleep, time, left); }

int clock_nanosleep(int clock, int flags, const void *time, void *left) {
    return naps++, syscall(SYS_clock_nanosleep, clock, flags, time, left), 0;
}

static void call(int times) {
    while (times--) MPI_Send(&times, 1, MPI_INT, MPI_PROC_NULL, 0, MPI_COMM_WORLD);
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    for (int i = 0; access("go-on", F_OK) && i < 30000; i++) usleep(10000);
    call(20000);
    sleep(5);
    naps = 0;
    call(2000000);
    int has_waited = naps > 0;
    MPI_Finalize();
    return has_waited;
}
