/* A solver that calls MPI about once a microsecond: a little work, a halo exchange, and a sum. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

enum { WORDS = 100, CALLS = 6 };

int main(int argc, char **argv) {
    const int rounds = atoi(argv[1]), work = atoi(argv[2]);
    static double out[2][WORDS], in[2][WORDS];
    double value = 1, sum;
    int rank, ranks;
    MPI_Request requests[4];
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    const int peers[2] = {(rank + ranks - 1) % ranks, (rank + 1) % ranks};
    MPI_Barrier(MPI_COMM_WORLD);
    const double began = MPI_Wtime();
    for (int round = 0; round < rounds; round++) {
        for (int turn = 0; turn < work; turn++) value = value * 0.999 + 0.002;
        for (int side = 0; side < 2; side++)
            MPI_Irecv(in[side], WORDS, MPI_DOUBLE, peers[side], side, MPI_COMM_WORLD, requests + side);
        for (int side = 0; side < 2; side++)
            MPI_Isend(out[side], WORDS, MPI_DOUBLE, peers[!side], side, MPI_COMM_WORLD, requests + 2 + side);
        MPI_Waitall(4, requests, MPI_STATUSES_IGNORE);
        MPI_Allreduce(&value, &sum, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
    }
    if (rank == 0) printf("%.1f ns a call\n", (MPI_Wtime() - began) * 1e9 / ((double)CALLS * rounds));
    return MPI_Finalize();
}
