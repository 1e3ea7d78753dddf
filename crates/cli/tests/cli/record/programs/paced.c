/* A call every 100 us for 3 s: fewer in each 16 ms than are worth a handover.
   With an argument, it only polls, every 10 us. */
#include <mpi.h>

int main(int argc, char **argv) {
    MPI_Init(0, 0);
    double start = MPI_Wtime();
    for (int found; argc > 1 && MPI_Wtime() < start + 3;) {
        for (double next = MPI_Wtime() + 10e-6; MPI_Wtime() < next;) {}
        MPI_Iprobe(0, 0, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
    }
    for (int call = 0; argc == 1 && call < 30000; call++) {
        while (MPI_Wtime() < start + call * 100e-6) {}
        MPI_Barrier(MPI_COMM_WORLD);
    }
    return MPI_Finalize();
}
