/* Preload it in front of the recorder. Each rank appends "ready RANK PID NS" to the file that
 * INJECT_LOG names when MPI_Init ends. With INJECT_OUTPUT="RANK PERIOD_MS LENGTH_MS", that rank
 * writes and syncs a file for LENGTH_MS before its first call after each period, and appends
 * "wrote START_NS END_NS".
 *
 * Compile it with -O2: the wrappers then end in a jump, and the recorder sees the true caller. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static long period_ns, length_ns, due_ns;
static int log_file = -1;

static long now_ns(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000000000L + time.tv_nsec;
}

static void ready(void) {
    if (log_file >= 0) return;
    long ready_ns = now_ns(), period_ms, length_ms;
    int own = atoi(getenv("OMPI_COMM_WORLD_RANK")), writer;
    log_file = open(getenv("INJECT_LOG"), O_WRONLY | O_APPEND | O_CREAT, 0600);
    dprintf(log_file, "ready %d %d %ld\n", own, getpid(), ready_ns);
    const char *output = getenv("INJECT_OUTPUT") ?: "";
    if (sscanf(output, "%d %ld %ld", &writer, &period_ms, &length_ms) < 3 || writer != own) return;
    period_ns = period_ms * 1000000, length_ns = length_ms * 1000000, due_ns = ready_ns + period_ns;
}

__attribute__((noinline)) static void write_if_due(void) {
    static char block[1 << 18];
    if (!period_ns || now_ns() < due_ns) return;
    long start_ns = now_ns();
    int file = open("output.dat", O_WRONLY | O_CREAT, 0600);
    while (now_ns() < start_ns + length_ns && pwrite(file, block, sizeof block, 0) > 0) fsync(file);
    close(file);
    dprintf(log_file, "wrote %ld %ld\n", start_ns, now_ns());
    due_ns = now_ns() + period_ns;
}

#define PARAMETERS long a, long b, long c, long d, long e, long f, long g, long h, long i, long j, long k, long l
#define NEXT(name) (real ?: (real = dlsym(RTLD_NEXT, #name)))(a, b, c, d, e, f, g, h, i, j, k, l)
#define AFTER(name) int name(PARAMETERS) { static int (*real)(PARAMETERS); int code = NEXT(name); ready(); return code; }
#define BEFORE(name) int name(PARAMETERS) { static int (*real)(PARAMETERS); write_if_due(); return NEXT(name); }

AFTER(MPI_Init)
AFTER(MPI_Init_thread)
AFTER(mpi_init_)
AFTER(mpi_init_thread_)
BEFORE(MPI_Allreduce)
BEFORE(MPI_Sendrecv)
BEFORE(mpi_allreduce_)
