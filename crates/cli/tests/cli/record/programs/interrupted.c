/* Sleeps within every third of the recorder's readings of the kernel's counts, as if it were stopped
 * there, and in no other place. */
#include <mpi.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

static int naps, readings;

int getrusage(__rusage_who_t who, struct rusage *usage) {
    if (naps > 0 && ++readings % 3 == 0) naps--, usleep(200000);
    return syscall(SYS_getrusage, who, usage);
}

int main(void) {
    MPI_Init(NULL, NULL);
    for (naps = 5; naps > 0;) MPI_Barrier(MPI_COMM_WORLD), usleep(0);
    MPI_Barrier(MPI_COMM_WORLD);
    return MPI_Finalize();
}
