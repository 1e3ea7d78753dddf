/* holds BYTES DELAY_US SPREAD_US SEED CALL...
 *
 * Makes each collective, blocking and not, in one step for each rank and place of a delay: before the
 * call, or between its post and its wait. Prints for each step which ranks the delay held. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define MOST_RANKS 64
#define WORLD MPI_COMM_WORLD
#define CALL(name, blocking, started, ...) \
    if (!strcmp(call, name)) return request ? started(__VA_ARGS__, request) : blocking(__VA_ARGS__)

static int rank, ranks, n, ns[MOST_RANKS], at[MOST_RANKS];
static double *in, *out;
static MPI_Datatype empty;

static int collective(const char *call, int root, MPI_Request *request) {
    MPI_Datatype t = MPI_DOUBLE;
    CALL("barrier", MPI_Barrier, MPI_Ibarrier, WORLD);
    CALL("bcast", MPI_Bcast, MPI_Ibcast, in, n, t, root, WORLD);
    CALL("bcast-none", MPI_Bcast, MPI_Ibcast, in, 0, t, root, WORLD);
    CALL("bcast-empty", MPI_Bcast, MPI_Ibcast, in, 1, empty, root, WORLD);
    CALL("reduce", MPI_Reduce, MPI_Ireduce, in, out, n, t, MPI_SUM, root, WORLD);
    CALL("gather", MPI_Gather, MPI_Igather, in, n, t, out, n, t, root, WORLD);
    CALL("gatherv", MPI_Gatherv, MPI_Igatherv, in, n, t, out, ns, at, t, root, WORLD);
    CALL("scatter", MPI_Scatter, MPI_Iscatter, in, n, t, out, n, t, root, WORLD);
    CALL("scatterv", MPI_Scatterv, MPI_Iscatterv, in, ns, at, t, out, n, t, root, WORLD);
    CALL("allreduce", MPI_Allreduce, MPI_Iallreduce, in, out, n, t, MPI_SUM, WORLD);
    CALL("allgather", MPI_Allgather, MPI_Iallgather, in, n, t, out, n, t, WORLD);
    CALL("allgatherv", MPI_Allgatherv, MPI_Iallgatherv, in, n, t, out, ns, at, t, WORLD);
    CALL("alltoall", MPI_Alltoall, MPI_Ialltoall, in, n, t, out, n, t, WORLD);
    CALL("alltoallv", MPI_Alltoallv, MPI_Ialltoallv, in, ns, at, t, out, ns, at, t, WORLD);
    CALL("scan", MPI_Scan, MPI_Iscan, in, out, n, t, MPI_SUM, WORLD);
    CALL("exscan", MPI_Exscan, MPI_Iexscan, in, out, n, t, MPI_SUM, WORLD);
    return MPI_Abort(WORLD, 2);
}

static void work(const char *region, int us) {
    MPI_Pcontrol(7004, region);
    usleep(us);
    MPI_Pcontrol(7005);
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(WORLD, &rank);
    MPI_Comm_size(WORLD, &ranks);
    int delay_us = atoi(argv[2]), spread_us = atoi(argv[3]), seed = atoi(argv[4]);
    n = atoi(argv[1]) / sizeof *in;
    in = calloc(n * ranks, sizeof *in), out = calloc(n * ranks, sizeof *out);
    for (int peer = 0; peer < ranks; peer++) ns[peer] = n, at[peer] = peer * n;
    MPI_Type_contiguous(0, MPI_DOUBLE, &empty);
    MPI_Type_commit(&empty);
    srand(seed * MOST_RANKS + rank);
    const char *places[] = {"blocking", "before", "between"};
    for (int step = 0; step < (argc - 5) * 3 * ranks; step++) {
        const char *call = argv[5 + step / ranks / 3];
        int place = step / ranks % 3, late = step % ranks, own_us = rank == late ? delay_us : 0;
        MPI_Request request;
        MPI_Barrier(WORLD);
        MPI_Pcontrol(7001);
        double began = MPI_Wtime();
        work("before", rand() % spread_us + (place < 2) * own_us);
        collective(call, seed % ranks, place ? &request : NULL);
        if (place) {
            work("between", rand() % spread_us + (place == 2) * own_us);
            MPI_Wait(&request, MPI_STATUS_IGNORE);
        }
        int is_held = MPI_Wtime() - began > 0.8e-6 * delay_us;
        work("after", 1);
        if (delay_us && rank != late)
            printf("%d %s %s %d %d %d\n", step, call, places[place], late, rank, is_held), fflush(stdout);
    }
    MPI_Pcontrol(7003);
    MPI_Finalize();
}
