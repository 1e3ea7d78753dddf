/* collective scatter|iscan DELAYED_RANK DELAY_MS BUSY_RANK
 *
 * A rank is delayed before a scatter, or between a scan's post and its wait. The busy rank then
 * has 200 ms of work, so the delay costs time only if the collective makes that rank wait for it. */
#include <mpi.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static void work(const char *region, int ms) {
    MPI_Pcontrol(7004, region);
    usleep(1000 * ms);
    MPI_Pcontrol(7005);
}

int main(int argc, char **argv) {
    int rank;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    int delay_ms = rank == atoi(argv[2]) ? atoi(argv[3]) : 0;
    for (int step = 0; step < 6; step++) {
        MPI_Barrier(MPI_COMM_WORLD);
        MPI_Pcontrol(7001);
        double data[4] = {0}, own;
        if (!strcmp(argv[1], "scatter")) {
            /* The root comes last, so the recording does not show who passes the data on. */
            work("away", (rank ? 2 : 20) + delay_ms);
            MPI_Scatter(data, 1, MPI_DOUBLE, &own, 1, MPI_DOUBLE, 0, MPI_COMM_WORLD);
        } else {
            MPI_Request request;
            /* Rank 0 is in its wait before the others come, so nobody is seen to do without it. */
            work("before", rank ? 20 : 1);
            MPI_Iscan(data, &own, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD, &request);
            if (!rank) work("away", 1 + delay_ms);
            MPI_Wait(&request, MPI_STATUS_IGNORE);
        }
        work("after", rank == atoi(argv[4]) ? 200 : 1);
    }
    MPI_Pcontrol(7003);
    MPI_Finalize();
}
