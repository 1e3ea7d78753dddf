/* A call every 100 us for 3 s: fewer in each 16 ms than are worth a handover. */
#include <mpi.h>

int main(void) {
    MPI_Init(0, 0);
    double start = MPI_Wtime();
    for (int call = 0; call < 30000; call++) {
        while (MPI_Wtime() < start + call * 100e-6) {}
        MPI_Barrier(MPI_COMM_WORLD);
    }
    return MPI_Finalize();
}
