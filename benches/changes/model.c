/* A small model whose costs are set by NAME=VALUE arguments, so that two recordings differ in known ways.
 * Work is given in microseconds, and goes by the clock. */
#include <mpi.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

enum { NEXT_STEP = 7001, STEPS_END = 7003, ENTER, LEAVE, MOST_BYTES = 32 << 20 };

static char **arguments;
static char sent[MOST_BYTES], received[MOST_BYTES];

static int setting(const char *name, int usual) {
    size_t length = strlen(name);
    for (char **word = arguments; *word; word++)
        if (!strncmp(*word, name, length) && (*word)[length] == '=') return atoi(*word + length + 1);
    return usual;
}

static double now_us(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1e6 + now.tv_nsec / 1e3;
}

static void work(const char *region, double us) {
    MPI_Pcontrol(ENTER, region);
    for (double end = now_us() + us; now_us() < end;) {}
    MPI_Pcontrol(LEAVE);
}

int main(int argc, char **argv) {
    int rank, ranks;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    arguments = argv;
    int halo = setting("halo", 4096), output = setting("output", 0);
    double pace = rank == setting("slow", -1) ? 1.6 : 1, sum = 0;
    memset(sent, 1, MOST_BYTES);
    memset(received, 1, MOST_BYTES);
    MPI_File file;
    MPI_File_open(MPI_COMM_WORLD, "model.out",
                  MPI_MODE_CREATE | MPI_MODE_WRONLY | MPI_MODE_DELETE_ON_CLOSE, MPI_INFO_NULL, &file);
    for (int step = 0; step < setting("steps", 60); step++) {
        MPI_Pcontrol(NEXT_STEP);
        work("dynamics", pace * setting("dynamics", 8000));
        MPI_Pcontrol(ENTER, "halo");
        MPI_Sendrecv(sent, halo, MPI_BYTE, (rank + 1) % ranks, 0, received, halo, MPI_BYTE,
                     (rank + ranks - 1) % ranks, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        MPI_Pcontrol(LEAVE);
        /* Rank 0 has no physics, so its logging has slack. */
        work(rank ? "physics" : "log", pace * (rank ? setting("physics", 12000) : setting("log", 1000)));
        for (int iteration = 0; iteration < setting("iterations", 4); iteration++) {
            work("solve", pace * 1500);
            MPI_Pcontrol(ENTER, "solve");
            MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
            MPI_Pcontrol(LEAVE);
        }
        if (output && step % 2) {
            MPI_Pcontrol(ENTER, "save");
            MPI_File_write_at_all(file, (MPI_Offset)rank * output, sent, output, MPI_BYTE,
                                  MPI_STATUS_IGNORE);
            MPI_Pcontrol(LEAVE);
        }
    }
    MPI_Pcontrol(STEPS_END);
    MPI_File_close(&file);
    MPI_Finalize();
}
