"""Rank 1 works in items of 30 us with an MPI_Iprobe after each, and is killed meanwhile.

Rank 0 waits in a sum, and the job is said to be deadlocked. The control leaves the probes out.
"""

import kit

DEPENDS_ON_TIMING = True
PROGRAM = """
#include <mpi.h>
#include <signal.h>
#include <unistd.h>

static void work(double seconds) {
  for (double end = MPI_Wtime() + seconds; MPI_Wtime() < end;) {}
}

int main(int argc, char **argv) {
  int rank, found, sum, is_told = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 1; step <= 30; step++) {
    MPI_Pcontrol(7001);
    work(0.003);
    double ends = MPI_Wtime() + 5;
    while (step == 30 && rank == 1 && MPI_Wtime() < ends + 20) {
      work(30e-6);
      if (!CONTROL) MPI_Iprobe(MPI_ANY_SOURCE, 7, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
      if (!is_told && MPI_Wtime() > ends) is_told = !kill(getppid(), SIGTERM);
    }
    MPI_Allreduce(&rank, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
"""


def check():
    kit.compile_job(PROGRAM, CONTROL=kit.CONTROL)
    kit.cli(f"record --partial --name t -- {kit.MPIRUN} -n 2 ./job")
    answer = kit.cli("diagnose t").must()["answer"]
    return "deadlocked" not in answer, "no flat claim of a deadlock", answer[:200]


kit.main(check)
