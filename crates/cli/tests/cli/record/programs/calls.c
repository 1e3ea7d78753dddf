/* Every family of calls that the recorder knows, on 4 ranks, each in a region of its name.
 * It aborts if MPI's results are not as they should be. */
#include <assert.h>
#include <stdlib.h>

#include "ripplecast.h"

#if defined(OPEN_MPI) && OMPI_MAJOR_VERSION < 5
#include <mpi-ext.h>
#define MPI_Allreduce_init MPIX_Allreduce_init
#endif

#define W MPI_COMM_WORLD
#define NO MPI_STATUS_IGNORE
#define NONE MPI_STATUSES_IGNORE

static int rank, next, previous, out[64], in[64];
static const int counts[4] = {1, 2, 3, 4}, places[4] = {0, 4, 8, 12};

static void modes(void) {
    static char buffer[4096];
    MPI_Request r[8];
    MPI_Buffer_attach(buffer, sizeof buffer);
    for (int tag = 0; tag < 8; tag++) MPI_Irecv(in + 8 * tag, 8, MPI_INT, previous, tag, W, r + tag);
    MPI_Barrier(W);
    MPI_Request s[4];
    MPI_Send(out, 1, MPI_INT, next, 0, W);
    MPI_Ssend(out, 2, MPI_INT, next, 1, W);
    MPI_Bsend(out, 3, MPI_INT, next, 2, W);
    MPI_Rsend(out, 4, MPI_INT, next, 3, W);
    MPI_Isend(out, 5, MPI_INT, next, 4, W, s);
    MPI_Issend(out, 6, MPI_INT, next, 5, W, s + 1);
    MPI_Ibsend(out, 7, MPI_INT, next, 6, W, s + 2);
    MPI_Irsend(out, 8, MPI_INT, next, 7, W, s + 3);
    MPI_Waitall(4, s, NONE);
    MPI_Waitall(8, r, NONE);
    assert(in[56] == previous);
}

static void completions(void) {
    for (int how = 0; how < 7; how++) {
        MPI_Request r[3] = {MPI_REQUEST_NULL};
        MPI_Irecv(in, 8, MPI_INT, MPI_ANY_SOURCE, 20 + how, W, r + 1);
        MPI_Isend(out, 2, MPI_INT, next, 20 + how, W, r + 2);
        int flag = 0, index, count, indices[3];
        while (r[1] != MPI_REQUEST_NULL || r[2] != MPI_REQUEST_NULL) {
            if (how == 0) MPI_Waitany(3, r, &index, NO);
            if (how == 1) MPI_Waitsome(3, r, &count, indices, NONE);
            if (how == 2) MPI_Testany(3, r, &index, &flag, NO);
            if (how == 3) MPI_Testsome(3, r, &count, indices, NONE);
            if (how == 4) MPI_Testall(3, r, &flag, NONE);
            if (how == 5) MPI_Test(r + 1, &flag, NO), MPI_Test(r + 2, &flag, NO);
            if (how == 6) MPI_Request_get_status(r[1], &flag, NO);
            if (how == 6 && flag) MPI_Waitall(3, r, NONE);
        }
    }
    MPI_Barrier(W);
}

static void probes(void) {
    MPI_Request r[4];
    MPI_Status status;
    MPI_Message message;
    int flag = 0, count;
    for (int i = 0; i < 4; i++) MPI_Isend(out, 3, MPI_INT, next, 30 + i, W, r + i);
    MPI_Probe(MPI_ANY_SOURCE, 30, W, NO);
    MPI_Recv(in, 8, MPI_INT, MPI_ANY_SOURCE, 30, W, &status);
    MPI_Get_count(&status, MPI_INT, &count);
    assert(count == 3 && status.MPI_SOURCE == previous);
    while (!flag) MPI_Iprobe(previous, MPI_ANY_TAG, W, &flag, NO);
    MPI_Recv(in, 8, MPI_INT, previous, MPI_ANY_TAG, W, NO);
    MPI_Mprobe(previous, 32, W, &message, NO);
    MPI_Mrecv(in, 8, MPI_INT, &message, NO);
    for (flag = 0; !flag;) MPI_Improbe(MPI_ANY_SOURCE, 33, W, &flag, &message, NO);
    MPI_Waitall(4, r, NONE);
    MPI_Imrecv(in, 8, MPI_INT, &message, r);
    MPI_Wait(r, NO);
    MPI_Barrier(W);
}

static void persistent(void) {
    MPI_Request r[2];
    MPI_Recv_init(in, 8, MPI_INT, MPI_ANY_SOURCE, 40, W, r);
    MPI_Ssend_init(out, 2, MPI_INT, next, 40, W, r + 1);
    for (int i = 0; i < 3; i++) {
        if (i) MPI_Startall(2, r);
        else MPI_Start(r), MPI_Start(r + 1);
        MPI_Waitall(2, r, NONE);
    }
    MPI_Waitall(2, r, NONE);
    MPI_Request_free(r);
    MPI_Request_free(r + 1);
}

static void oddities(void) {
    MPI_Request r[2];
    MPI_Irecv(in, 1, MPI_INT, MPI_ANY_SOURCE, 99, W, r);
    MPI_Cancel(r);
    MPI_Wait(r, NO);
    MPI_Isend(out, 1, MPI_INT, next, 50, W, r);
    MPI_Request_free(r);
    MPI_Recv(in, 1, MPI_INT, previous, 50, W, NO);
    MPI_Irecv(in, 1, MPI_INT, MPI_PROC_NULL, 0, W, r);
    MPI_Isend(out, 1, MPI_INT, MPI_PROC_NULL, 0, W, r + 1);
    MPI_Waitall(2, r, NONE);
    int up = rank < 3 ? next : MPI_PROC_NULL, down = rank ? previous : MPI_PROC_NULL;
    MPI_Sendrecv(out, 1, MPI_INT, up, 51, in, 1, MPI_INT, down, 51, W, NO);
    MPI_Sendrecv_replace(in, 2, MPI_INT, next, 52, previous, MPI_ANY_TAG, W, NO);
    MPI_Comm_set_errhandler(W, MPI_ERRORS_RETURN);
    assert(MPI_Send(out, 1, MPI_DATATYPE_NULL, next, 0, W) != MPI_SUCCESS);
    MPI_Comm_set_errhandler(W, MPI_ERRORS_ARE_FATAL);
}

static void long_open(void) {
    MPI_Request r;
    MPI_Irecv(in, 8, MPI_INT, MPI_ANY_SOURCE, 60, W, &r);
    for (int i = 0; i < 3000; i++) MPI_Send(out, 0, MPI_INT, MPI_PROC_NULL, 0, W);
    MPI_Send(out, 5, MPI_INT, next, 60, W);
    MPI_Wait(&r, NO);
}

static void collectives(void) {
    const int own[4] = {rank + 1, rank + 1, rank + 1, rank + 1}, offsets[4] = {0, 16, 32, 48};
    const MPI_Datatype types[4] = {MPI_INT, MPI_INT, MPI_INT, MPI_INT}, null = MPI_DATATYPE_NULL;
    const int root = rank == 1;
    MPI_Request r[2];
    MPI_Bcast(in, 2, MPI_INT, 1, W);
    MPI_Reduce(out, in, 2, MPI_INT, MPI_SUM, 1, W);
    MPI_Allreduce(out, in, 2, MPI_INT, MPI_SUM, W);
    assert(in[0] == 6);
    MPI_Scan(out, in, 2, MPI_INT, MPI_SUM, W);
    MPI_Exscan(out, in, 2, MPI_INT, MPI_SUM, W);
    MPI_Reduce_scatter_block(out, in, 2, MPI_INT, MPI_SUM, W);
    MPI_Gather(root ? MPI_IN_PLACE : out, 2, root ? null : MPI_INT, in, 2, root ? MPI_INT : null, 1, W);
    MPI_Scatter(out, 2, root ? MPI_INT : null, root ? MPI_IN_PLACE : in, 2, root ? null : MPI_INT, 1, W);
    MPI_Allgather(MPI_IN_PLACE, 0, null, in, 2, MPI_INT, W);
    MPI_Alltoall(out, 2, MPI_INT, in, 2, MPI_INT, W);
    MPI_Iallreduce(out, in, 2, MPI_INT, MPI_SUM, W, r);
    MPI_Ibcast(in + 8, 2, MPI_INT, 1, W, r + 1);
    MPI_Waitall(2, r, NONE);
    ripplecast_enter("uneven");
    MPI_Reduce_scatter(out, in, counts, MPI_INT, MPI_SUM, W);
    MPI_Gatherv(root ? MPI_IN_PLACE : out, rank + 1, MPI_INT, in, root ? counts : NULL, places, MPI_INT, 1, W);
    MPI_Scatterv(out, root ? counts : NULL, places, MPI_INT, in, rank + 1, MPI_INT, 1, W);
    MPI_Allgatherv(out, rank + 1, MPI_INT, in, counts, places, MPI_INT, W);
    MPI_Alltoallv(out, counts, places, MPI_INT, in, own, places, MPI_INT, W);
    MPI_Alltoallw(out, counts, offsets, types, in, own, offsets, types, W);
    ripplecast_leave();
}

static void ring_on(MPI_Comm comm) {
    int own, size;
    MPI_Comm_rank(comm, &own);
    MPI_Comm_size(comm, &size);
    MPI_Sendrecv(out, 1, MPI_INT, (own + 1) % size, 0, in, 1, MPI_INT, MPI_ANY_SOURCE, 0, comm, NO);
    MPI_Bcast(in, 1, MPI_INT, 0, comm);
    MPI_Comm_free(&comm);
}

static void communicators(void) {
    MPI_Comm comm, half, inter;
    MPI_Group world, pair;
    MPI_Request r;
    MPI_Comm_split(W, 0, -rank, &comm), ring_on(comm);
    MPI_Comm_dup(W, &comm), ring_on(comm);
    MPI_Comm_idup(W, &comm, &r), MPI_Wait(&r, NO), ring_on(comm);
    MPI_Comm_group(W, &world);
    MPI_Group_incl(world, 2, (int[]){3, 1}, &pair);
    if (rank % 2) MPI_Comm_create_group(W, pair, 0, &comm), ring_on(comm);
    MPI_Comm_create(W, pair, &comm);
    if (rank % 2) ring_on(comm);
    MPI_Comm_split(W, rank % 2, rank, &half);
    MPI_Intercomm_create(half, 0, W, 1 - rank % 2, 70, &inter);
    MPI_Barrier(inter);
    MPI_Sendrecv(out, 1, MPI_INT, rank / 2, 0, in, 1, MPI_INT, rank / 2, 0, inter, NO);
    MPI_Intercomm_merge(inter, rank % 2, &comm), ring_on(comm);
    MPI_Barrier(MPI_COMM_SELF);
}

static void neighbours(void) {
    MPI_Comm grid, graph;
    MPI_Request r;
    MPI_Cart_create(W, 2, (int[]){2, 2}, (int[]){1, 0}, 0, &grid);
    MPI_Neighbor_allgather(out, 2, MPI_INT, in, 2, MPI_INT, grid);
    MPI_Ineighbor_alltoall(out, 2, MPI_INT, in, 2, MPI_INT, grid, &r);
    MPI_Wait(&r, NO);
    MPI_Dist_graph_create_adjacent(W, 1, &previous, counts, 1, &next, counts, MPI_INFO_NULL, 0, &graph);
    MPI_Neighbor_alltoallv(out, counts + rank, places, MPI_INT, in, counts + previous, places, MPI_INT, graph);
}

static void one_sided(void) {
    MPI_Win window;
    int *base;
    MPI_Win_allocate(64, 4, MPI_INFO_NULL, W, &base, &window);
    MPI_Win_fence(0, window);
    MPI_Put(out, 1, MPI_INT, next, 0, 1, MPI_INT, window);
    MPI_Win_fence(0, window);
    MPI_Win_free(&window);
}

static void files(void) {
    MPI_File file;
    MPI_Request r;
    MPI_File_open(W, "out", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
    MPI_File_write_at_all(file, 4 * rank, out, 1, MPI_INT, NO);
    MPI_File_read_all_begin(file, in, 1, MPI_INT);
    MPI_File_read_all_end(file, in, NO);
    MPI_File_iwrite_at_all(file, 4 * rank, out, 1, MPI_INT, &r), MPI_Wait(&r, NO);
    MPI_File_iread_at(file, 0, in, 1, MPI_INT, &r), MPI_Wait(&r, NO);
    MPI_File_close(&file);
}

/* The messages are too large to leave before their receives, so Open MPI replaces the request. */
static void buffered(void) {
    static char large[1 << 16], pool[1 << 18];
    MPI_Request r;
    void *old;
    int size;
    MPI_Buffer_detach(&old, &size);
    MPI_Buffer_attach(pool, sizeof pool);
    MPI_Bsend_init(large, sizeof large, MPI_BYTE, next, 70, W, &r);
    for (int i = 0; i < 3; i++) MPI_Start(&r), MPI_Wait(&r, NO);
    MPI_Request_free(&r);
    for (int i = 0; i < 3; i++) MPI_Recv(large, sizeof large, MPI_BYTE, previous, 70, W, NO);
    MPI_Buffer_detach(&old, &size);
}

static void sparse(void) {
    const MPI_Datatype types[4] = {MPI_INT, MPI_INT, MPI_INT, MPI_INT};
    int sent[4] = {0}, taken[4] = {0}, pair[4] = {0};
    MPI_Request r;
    sent[next] = taken[previous] = 2, pair[rank ^ 1] = 1;
    MPI_Alltoallv(out, sent, places, MPI_INT, in, taken, places, MPI_INT, W);
    MPI_Ialltoallw(out, sent, places, types, in, taken, places, types, W, &r), MPI_Wait(&r, NO);
    MPI_Alltoallv(MPI_IN_PLACE, NULL, NULL, MPI_DATATYPE_NULL, in, pair, places, MPI_INT, W);
}

/* Between the even ranks and the odd ones. */
static void groups(void) {
    MPI_Comm half, inter;
    const int odd = rank % 2, roots[4] = {0, MPI_ROOT, 0, MPI_PROC_NULL};
    MPI_Comm_split(W, odd, rank, &half);
    MPI_Intercomm_create(half, 0, W, 1 - odd, 71, &inter);
    MPI_Allreduce(out, in, 2, MPI_INT, MPI_SUM, inter);
    MPI_Bcast(in, 2, MPI_INT, roots[rank], inter);
    MPI_Gather(out, 2, MPI_INT, in, 2, MPI_INT, roots[rank], inter);
    MPI_Reduce(out, in, 2, MPI_INT, MPI_SUM, roots[rank ^ 1], inter);
    MPI_Allgatherv(out, 1, MPI_INT, in, (int[]){1, 1}, places, MPI_INT, inter);
}

static void newer(void) {
    MPI_Request r;
#if MPI_VERSION >= 4
    MPI_Sendrecv_c(out, 2, MPI_INT, next, 80, in, 2, MPI_INT, previous, 80, W, NO);
#endif
    MPI_Allreduce_init(out, in, 2, MPI_INT, MPI_SUM, W, MPI_INFO_NULL, &r);
    for (int i = 0; i < 2; i++) MPI_Start(&r), MPI_Wait(&r, NO);
    MPI_Request_free(&r);
}

#define PART(name) ripplecast_next_step(), ripplecast_enter(#name), name(), ripplecast_leave()

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(W, &rank);
    next = (rank + 1) % 4, previous = (rank + 3) % 4;
    for (int i = 0; i < 64; i++) out[i] = rank;
    PART(modes), PART(completions), PART(probes), PART(persistent), PART(oddities);
    PART(long_open), PART(collectives), PART(communicators), PART(neighbours), PART(one_sided);
    PART(files), PART(buffered), PART(sparse), PART(groups), PART(newer);
    ripplecast_steps_end();
    return MPI_Finalize();
}
