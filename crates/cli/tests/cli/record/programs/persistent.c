/* Persistent collectives that ranks start in different orders. The k-th of them moves k + 1 numbers.
 * Ranks 0 and 1 are neighbours, and rank 2 has none. */
#include <mpi.h>
#ifdef OPEN_MPI
#include <mpi-ext.h>
#define MPI_Neighbor_alltoall_init MPIX_Neighbor_alltoall_init
#define MPI_Allreduce_init MPIX_Allreduce_init
#endif

int main(int argc, char **argv) {
    int rank, weight = 1, out[4] = {0}, in[4][4];
    MPI_Comm graph;
    MPI_Request requests[4];
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    int peer = rank ^ 1, peers = rank < 2;
    MPI_Dist_graph_create_adjacent(MPI_COMM_WORLD, peers, &peer, &weight, peers, &peer, &weight,
                                   MPI_INFO_NULL, 0, &graph);
    for (int k = 0; k < 4; k += 2) {
        MPI_Neighbor_alltoall_init(out, k + 1, MPI_INT, in[k], k + 1, MPI_INT, graph, MPI_INFO_NULL,
                                   requests + k);
        MPI_Allreduce_init(out, in[k + 1], k + 2, MPI_INT, MPI_SUM, graph, MPI_INFO_NULL, requests + k + 1);
    }
    for (int k = 0; k < 4; k++) MPI_Start(requests + (rank == 1 ? 3 - k : k));
    MPI_Waitall(4, requests, MPI_STATUSES_IGNORE);
    return MPI_Finalize();
}
