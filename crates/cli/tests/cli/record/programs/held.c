/* Makes ARGV[1] calls while the file "is-held" exists, from when the agent has begun its own. */
#include <fcntl.h>
#include <mpi.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    for (struct stat file; stat("s/rank-0.spool", &file) || file.st_size < 300;) usleep(10000), MPI_Barrier(MPI_COMM_SELF);
    close(creat("is-held", 0600));
    for (int call = atoi(argv[1]); call--;) MPI_Send(&call, 1, MPI_INT, MPI_PROC_NULL, 0, MPI_COMM_WORLD);
    unlink("is-held");
    return MPI_Finalize();
}
