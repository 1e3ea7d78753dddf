// Three small solvers, each with the changes that a what-if predicts. usage: programs NAME STEPS [CHANGE]
//
//   jacobi    a 2D stencil with a residual each step       overlap, overlap-sum, no-barriers
//   cg        a Poisson solver, 20 iterations a step       rare-checks
//   tracers   eight fields that are advected in turn       merge
//
// Rank 0 prints the mean time of a step. A change leaves the arithmetic as it is.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define FUNCTION __attribute__((noipa)) static
enum { FIELDS = 8 };

static int rank, peers[2], width, rows;
static const char *change = "";
static double sum, total;
static MPI_Request requests[4];

static int has(const char *name) { return strcmp(change, name) == 0; }

// It has a row of halo on either side.
static double *field(void) {
    double *cells = malloc(sizeof *cells * width * (rows + 2));
    for (int at = 0; at < width * (rows + 2); at++) cells[at] = 1 + (at * 7 + rank) % 13;
    return cells;
}

static inline __attribute__((always_inline)) void post(double *in[2], double *out[2], int count) {
    for (int side = 0; side < 2; side++)
        MPI_Irecv(in[side], count, MPI_DOUBLE, peers[side], side, MPI_COMM_WORLD, &requests[side]);
    for (int side = 0; side < 2; side++)
        MPI_Isend(out[side], count, MPI_DOUBLE, peers[side], !side, MPI_COMM_WORLD, &requests[2 + side]);
}

FUNCTION int halo(double *cells, int waits) {
    post((double *[]){cells, cells + (rows + 1) * width}, (double *[]){cells + width, cells + rows * width}, width);
    return waits && MPI_Waitall(4, requests, MPI_STATUSES_IGNORE);
}

// A row of each field, in one message to each peer.
FUNCTION int halos(double *fields[FIELDS], double *buffer) {
    int count = FIELDS * width, bytes = width * sizeof *buffer;
    double *in[] = {buffer, buffer + count}, *out[] = {buffer + 2 * count, buffer + 3 * count};
    for (int at = 0; at < 2 * FIELDS; at++)
        memcpy(out[at % 2] + at / 2 * width, fields[at / 2] + (at % 2 ? rows : 1) * width, bytes);
    post(in, out, count);
    MPI_Waitall(4, requests, MPI_STATUSES_IGNORE);
    for (int at = 0; at < 2 * FIELDS; at++)
        memcpy(fields[at / 2] + at % 2 * (rows + 1) * width, in[at % 2] + at / 2 * width, bytes);
    return 0;
}

FUNCTION void relax(double *to, const double *from, int first, int last) {
    for (int at = first * width; at < (last + 1) * width; at++)
        to[at] = (from[at - width] + from[at + width] + from[at - 1] + from[at + 1]) / 4;
}

FUNCTION double dot(const double *one, const double *other) {
    double own = 0;
    for (int at = width; at < (rows + 1) * width; at++) own += one[at] * other[at];
    return own;
}

FUNCTION int residual(double own, MPI_Request *request) {
    sum = own;
    int failed = request ? MPI_Iallreduce(&sum, &total, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD, request)
                         : MPI_Allreduce(&sum, &total, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
    return failed != 0;
}

FUNCTION double product(double own) {
    MPI_Allreduce(MPI_IN_PLACE, &own, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
    return own;
}

FUNCTION int timer(void) { return has("no-barriers") || MPI_Barrier(MPI_COMM_WORLD); }

FUNCTION void jacobi(double *fields[FIELDS]) {
    double *old = fields[0], *new = fields[1];
    MPI_Request request = MPI_REQUEST_NULL;
    halo(old, !has("overlap"));
    relax(new, old, 2, rows - 1);
    if (has("overlap")) MPI_Waitall(4, requests, MPI_STATUSES_IGNORE);
    relax(new, old, 1, 1);
    relax(new, old, rows, rows);
    timer();
    residual(dot(new, new), has("overlap-sum") ? &request : NULL);
    relax(fields[2], fields[3], 1, rows);
    if (has("overlap-sum")) MPI_Wait(&request, MPI_STATUS_IGNORE);
    timer();
    fields[0] = new, fields[1] = old;
}

FUNCTION void cg(double *fields[FIELDS]) {
    double *x = fields[0], *r = fields[1], *p = fields[2], *q = fields[3];
    memcpy(r, fields[4], sizeof *r * width * (rows + 2));
    memcpy(p, r, sizeof *r * width * (rows + 2));
    double squared = product(dot(r, r));
    for (int iteration = 1; iteration <= 20; iteration++) {
        halo(p, 1);
        for (int at = width; at < (rows + 1) * width; at++)
            q[at] = 4.001 * p[at] - p[at - width] - p[at + width] - p[at - 1] - p[at + 1];
        double alpha = squared / product(dot(p, q));
        for (int at = width; at < (rows + 1) * width; at++) x[at] += alpha * p[at], r[at] -= alpha * q[at];
        double next = product(dot(r, r));
        for (int at = width; at < (rows + 1) * width; at++) p[at] = r[at] + next / squared * p[at];
        squared = next;
        double size = dot(x, x);
        if (!has("rare-checks") || iteration % 10 == 0) residual(size, NULL);
    }
}

FUNCTION void tracers(double *fields[FIELDS], double *scratch) {
    for (int at = 0; at < FIELDS; at++) {
        relax(scratch, fields[at], 1, rows);
        memcpy(fields[at] + width, scratch + width, sizeof *scratch * width * rows);
        if (!has("merge")) halo(fields[at], 1);
    }
    if (has("merge")) halos(fields, scratch);
    residual(dot(fields[0], fields[0]), NULL);
}

int main(int argc, char **argv) {
    int ranks, steps = atoi(argv[2]), program = argv[1][0];
    change = argc > 3 ? argv[3] : "";
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    peers[0] = (rank + ranks - 1) % ranks, peers[1] = (rank + 1) % ranks;
    width = program == 'j' ? 4096 : 512, rows = program == 'j' ? 512 : 256;
    double *fields[FIELDS], *scratch = field(), began = 0;
    for (int at = 0; at < FIELDS; at++) fields[at] = field();
    for (int step = -5; step < steps; step++) {
        if (step == 0) began = MPI_Wtime();
        if (program == 'j') jacobi(fields);
        else if (program == 'c') cg(fields);
        else tracers(fields, scratch);
    }
    if (rank == 0) printf("step_ns %.0f\n", (MPI_Wtime() - began) / steps * 1e9);
    return MPI_Finalize();
}
