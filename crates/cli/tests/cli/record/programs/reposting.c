/* One rank cancels a receive in a tight loop and posts 30 others. It is killed there, or with "waits" in their wait. */
#include <mpi.h>
#include <signal.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int words[30], done;
    MPI_Request requests[30];
    MPI_Init(&argc, &argv);
    /* The first round makes the last call's site known, and warms the caches. */
    for (int round = 0; round < 2; round++) {
        for (int turn = 0; turn < 1000; turn++) {
            MPI_Irecv(words, 1, MPI_INT, 0, 99, MPI_COMM_WORLD, requests);
            MPI_Test(requests, &done, MPI_STATUS_IGNORE);
            MPI_Cancel(requests), MPI_Wait(requests, MPI_STATUS_IGNORE);
        }
        for (int tag = 0; tag < 30; tag++) MPI_Irecv(words + tag, 1, MPI_INT, 0, tag, MPI_COMM_WORLD, requests + tag);
        if (round == 0) for (int tag = 0; tag < 30; tag++) MPI_Send(&tag, 1, MPI_INT, 0, tag, MPI_COMM_WORLD), alarm(4);
        else if (strcmp(argv[1], "waits") != 0) raise(SIGKILL);
        MPI_Waitall(30, requests, MPI_STATUSES_IGNORE);
    }
}
