/* Each function waits for a message and a file request in one call. */
#include <mpi.h>

static char in[1 << 20], out[1 << 20];
static MPI_File file;
static int rank;

#define WAITS(name, write, bytes)                                                  \
    __attribute__((noipa)) void name(void) {                                       \
        MPI_Request requests[3];                                                   \
        MPI_Irecv(in, bytes, MPI_BYTE, 1 - rank, 0, MPI_COMM_WORLD, requests);     \
        MPI_Isend(out, bytes, MPI_BYTE, 1 - rank, 0, MPI_COMM_WORLD, requests + 1); \
        write(file, 8 * rank, out, 8, MPI_BYTE, requests + 2);                     \
        MPI_Waitall(3, requests, MPI_STATUSES_IGNORE);                             \
    }
WAITS(small, MPI_File_iwrite_at, 8)
WAITS(collective, MPI_File_iwrite_at_all, 8)
WAITS(large, MPI_File_iwrite_at, sizeof in)

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_File_open(MPI_COMM_WORLD, "out", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
    for (int step = 0; step < 20; step++) small(), collective(), large();
    MPI_File_close(&file);
    return MPI_Finalize();
}
