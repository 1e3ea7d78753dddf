/* Receives whose fate the program never asks about, on two ranks. */
#include <stddef.h>

#include "ripplecast.h"

#define W MPI_COMM_WORLD

int main(void) {
    int rank, out = 0, in[3];
    MPI_Request request;
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(W, &rank);
    const int peer = 1 - rank;
    ripplecast_enter("late");
    for (int wild = 0; wild < 2; wild++) {
        MPI_Irecv(in + wild, 1, MPI_INT, wild ? MPI_ANY_SOURCE : peer, 1, W, &request);
        MPI_Ssend(&out, 1, MPI_INT, peer, 1, W);
        MPI_Barrier(W);
        MPI_Cancel(&request), MPI_Request_free(&request);
    }
    ripplecast_leave(), ripplecast_enter("timely");
    MPI_Irecv(in + 2, 1, MPI_INT, peer, 1, W, &request);
    MPI_Cancel(&request), MPI_Request_free(&request);
    ripplecast_leave();
    MPI_Barrier(W);
    MPI_Sendrecv_replace(&out, 1, MPI_INT, peer, 1, peer, 1, W, MPI_STATUS_IGNORE);
#if MPI_VERSION >= 4
    ripplecast_enter("blind");
    MPI_Isendrecv(&out, 1, MPI_INT, peer, 2, in, 1, MPI_INT, MPI_ANY_SOURCE, 2, W, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    ripplecast_leave(), ripplecast_enter("partitioned");
    if (rank) MPI_Precv_init(in, 1, 1, MPI_INT, peer, 3, W, MPI_INFO_NULL, &request);
    else MPI_Psend_init(&out, 1, 1, MPI_INT, peer, 3, W, MPI_INFO_NULL, &request);
    MPI_Start(&request);
    if (rank) MPI_Parrived(request, 0, &out);
    else MPI_Pready(0, request);
    MPI_Wait(&request, MPI_STATUS_IGNORE), MPI_Request_free(&request);
    ripplecast_leave();
#endif
    return MPI_Finalize();
}
