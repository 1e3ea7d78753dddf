"""Two communicators with the same members in another order share their independent pairs.

Under MPICH, the root does without rank 3 in the world, and sends to it directly where ranks 2 and 3
are swapped. In the control, all steps use the swapped communicator.
"""

import subprocess

from kit import MS, main, ms

DEPENDS_ON_TIMING = True
SOURCE = r"""
#include <mpi.h>
#include <stdlib.h>
#include <unistd.h>
static void work(const char *region, int ms) {
    MPI_Pcontrol(7004, region), usleep(1000 * ms), MPI_Pcontrol(7005);
}
static char data[100000];
int main(int argc, char **argv) {
    int rank;
    MPI_Comm copy;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int step = 0; step < 8; step++) {
        MPI_Barrier(MPI_COMM_WORLD);
        MPI_Pcontrol(7001);
        if (!step) MPI_Comm_split(MPI_COMM_WORLD, 0, rank < 2 ? rank : 5 - rank, &copy);
        work("away", (rank == 0 ? 20 : rank == 3 && step % 4 == 1 ? 80 : 1)
                         + (rank == 3) * atoi(argv[1]));
        MPI_Bcast(data, sizeof data, MPI_CHAR, 0,
                  atoi(argv[2]) && step % 4 == 1 ? MPI_COMM_WORLD : copy);
        work("after", rank ? 1 : 200);
    }
    MPI_Pcontrol(7003);
    MPI_Finalize();
}
"""


def check(home, control):
    program = home.folder / "job"
    subprocess.run(["mpicc.mpich", "-o", program, "-xc", "-"], input=SOURCE, text=True, check=True)

    def record(name, delay_ms):
        home.text(
            "record",
            "--name",
            name,
            "--",
            "mpirun.mpich",
            "-n",
            4,
            program,
            delay_ms,
            int(not control),
        )
        return home.stepping_ns(name)

    plain_ns = record("plain", 0)
    measured_ns = record("delayed", 100) - plain_ns
    run = home.json("run", "plain", "--delay", "rank=3,region=away,for=100ms")["run"]
    predicted_ns = home.stepping_ns(run) - plain_ns
    return (
        abs(predicted_ns - measured_ns) < 200 * MS,
        predicted_ns < 100 * MS,
        f"a prediction near the measured {ms(measured_ns)}",
        ms(predicted_ns),
    )


main(check)
