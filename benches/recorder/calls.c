/* Nanoseconds a call, for a rank that does nothing but send to itself: Irecv, Isend, Waitall.
 *
 *     calls [TAGS]
 *
 * With many tags, no round is like a recent one. The best window is for a machine that is not idle. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char **argv) {
    const int windows = 20, rounds = 150000, tags = argc > 1 ? atoi(argv[1]) : 1;
    double out = 1, in, total = 0, best = 1e9;
    MPI_Request requests[2];
    MPI_Init(&argc, &argv);
    for (int window = 0; window < windows; window++) {
        double began = MPI_Wtime();
        for (int round = 0; round < rounds; round++) {
            int tag = tags > 1 ? round % tags : 0;
            MPI_Irecv(&in, 1, MPI_DOUBLE, 0, tag, MPI_COMM_WORLD, requests);
            MPI_Isend(&out, 1, MPI_DOUBLE, 0, tag, MPI_COMM_WORLD, requests + 1);
            MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
        }
        double ns = (MPI_Wtime() - began) * 1e9 / (3.0 * rounds);
        total += ns;
        best = ns < best ? ns : best;
    }
    printf("%.1f ns a call, and %.1f in the best window\n", total / windows, best);
    return MPI_Finalize();
}
