/* Makes ARGV[1] calls while the file "is-held" exists, from when the agent has begun its own.
 * With a second word the file stays for 6 s and through MPI_Finalize, which then must not wait. */
#include <fcntl.h>
#include <mpi.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

/* What the main thread has asked to wait for, as the recorder does for its agent. */
static __thread int napped_ms;
int poll(void *files, unsigned long count, int ms) { return napped_ms += ms == 20 ? ms : 0, syscall(SYS_poll, files, count, ms); }

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    for (struct stat file; stat("s/rank-0.spool", &file) || file.st_size < 300;) usleep(10000), MPI_Barrier(MPI_COMM_SELF);
    close(creat("is-held", 0600));
    for (int call = atoi(argv[1]); call--;) MPI_Send(&call, 1, MPI_INT, MPI_PROC_NULL, 0, MPI_COMM_WORLD);
    argc > 2 ? sleep(6) : unlink("is-held");
    MPI_Finalize();
    unlink("is-held");
    return napped_ms > 2000;
}
