/* One rank spins for 200,000 turns, with the vain call that ARGV[1] names, until it sends itself a message. */
#include <mpi.h>
#include <string.h>
#define IS(name) (strcmp(argv[1], name) == 0)
#define WORLD MPI_COMM_WORLD

int main(int argc, char **argv) {
    int word = 0, in, found, heard = 0;
    MPI_Request left, sent, receive, other;
    MPI_Init(&argc, &argv);
    int reposts = IS("reposted") || IS("restarted");
    MPI_Isend(&word, 1, MPI_INT, 0, 4, WORLD, &left);
    if (IS("restarted")) MPI_Recv_init(&in, 1, MPI_INT, 0, 3, WORLD, &receive);
    if (!reposts) MPI_Irecv(&in, 1, MPI_INT, 0, 3, WORLD, &receive);
    for (int turn = 0; !heard; turn++) {
        if (IS("found")) MPI_Iprobe(0, 4, WORLD, &found, MPI_STATUS_IGNORE);
        if (IS("cancelled") || IS("freed")) MPI_Irecv(&found, 1, MPI_INT, 0, 5, WORLD, &other), MPI_Cancel(&other);
        if (IS("cancelled")) MPI_Wait(&other, MPI_STATUS_IGNORE);
        if (IS("freed")) MPI_Request_free(&other);
        if (IS("reposted")) MPI_Irecv(&in, 1, MPI_INT, 0, 3, WORLD, &receive);
        if (IS("restarted")) MPI_Start(&receive);
        if (turn == 200000) MPI_Isend(&word, 1, MPI_INT, 0, 3, WORLD, &sent), MPI_Wait(&receive, MPI_STATUS_IGNORE);
        MPI_Test(&receive, &heard, MPI_STATUS_IGNORE);
        if (reposts && !heard) MPI_Cancel(&receive), MPI_Wait(&receive, MPI_STATUS_IGNORE);
    }
    MPI_Recv(&in, 1, MPI_INT, 0, 4, WORLD, MPI_STATUS_IGNORE);
    MPI_Wait(&left, MPI_STATUS_IGNORE), MPI_Wait(&sent, MPI_STATUS_IGNORE);
    return MPI_Finalize();
}
