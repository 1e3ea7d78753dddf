/* A program, or with -DTOOL a tool that gives it a world in reverse order. -DSPARE=1 keeps rank 0
 * out of that, after a slow start. With -DSTAGED the world is the real one, and a barrier is made of smaller ones,
 * or with -DSTAGED=0 runs in reverse order. */
#include <mpi.h>
#include <stdlib.h>
#include <unistd.h>

#ifdef TOOL
static MPI_Comm world = MPI_COMM_WORLD, pair;
#define OWN(comm) ((comm) == MPI_COMM_WORLD ? world : (comm))
int MPI_Init(int *count, char ***words) {
    int rank;
    PMPI_Init(count, words);
    PMPI_Comm_rank(MPI_COMM_WORLD, &rank);
#ifdef STAGED
    return PMPI_Comm_split(MPI_COMM_WORLD, STAGED * rank / 2, -rank, &pair);
#else
    sleep(2 * SPARE);
    PMPI_Comm_split(MPI_COMM_WORLD, rank < SPARE, -rank, &world);
    if (rank < SPARE) exit(PMPI_Barrier(MPI_COMM_WORLD) || PMPI_Finalize());
    pair = world;
    return 0;
#endif
}
int MPI_Comm_rank(MPI_Comm comm, int *rank) { return PMPI_Comm_rank(OWN(comm), rank); }
int MPI_Comm_size(MPI_Comm comm, int *size) { return PMPI_Comm_size(OWN(comm), size); }
int MPI_Comm_dup(MPI_Comm comm, MPI_Comm *copy) { return PMPI_Comm_dup(OWN(comm), copy); }
int MPI_Barrier(MPI_Comm comm) { return PMPI_Barrier(pair) || PMPI_Barrier(OWN(comm)); }
int MPI_Allgatherv(const void *out, int count, MPI_Datatype sent, void *in, const int *counts,
                   const int *places, MPI_Datatype type, MPI_Comm comm) {
    return PMPI_Allgatherv(out, count, sent, in, counts, places, type, OWN(comm));
}
int MPI_Sendrecv_replace(void *data, int count, MPI_Datatype type, int to, int sent, int from,
                         int tag, MPI_Comm comm, MPI_Status *status) {
    return PMPI_Sendrecv_replace(data, count, type, to, sent, from, tag, OWN(comm), status);
}
int MPI_Finalize(void) { return PMPI_Barrier(MPI_COMM_WORLD) || PMPI_Finalize(); }
#else
int main(int argc, char **argv) {
    int rank, ranks, out[3] = {0}, in[6], counts[] = {1, 2, 3}, places[] = {0, 1, 3};
    MPI_Comm comms[2] = {MPI_COMM_WORLD};
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Comm_dup(MPI_COMM_WORLD, comms + 1);
    for (int step = 0; step < 6; step++) {
        MPI_Pcontrol(7001);
        usleep(100000);
        MPI_Sendrecv_replace(out, 1, MPI_INT, (rank + 1) % ranks, 0, (rank + ranks - 1) % ranks, 0,
                             comms[step % 2], MPI_STATUS_IGNORE);
        MPI_Allgatherv(out, rank + 1, MPI_INT, in, counts, places, MPI_INT, MPI_COMM_WORLD);
    }
    return MPI_Finalize();
}
#endif
