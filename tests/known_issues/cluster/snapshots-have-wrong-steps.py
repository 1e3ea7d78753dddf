"""A snapshot of a job without marks takes a solver's iterations for steps, unlike the whole trace.

The job stands still after 2 of its 20 steps. In the control, it does so after 15.
"""

import subprocess
from pathlib import Path

import kit

STEPS = 20
PROGRAM = """
#include <mpi.h>
#include <unistd.h>

int main(int argc, char **argv) {
  int rank, word = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 0; step < STEPS; step++) {
    while (step == PAUSE && access("run", F_OK) == 0) usleep(100000);
    usleep(300000);
    MPI_Sendrecv_replace(&word, 1, MPI_INT, !rank, 0, !rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    for (int turn = 0; turn < 50; turn++) {
      usleep(100);
      MPI_Allreduce(MPI_IN_PLACE, &word, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    }
    if (step + 1 == PAUSE) MPI_Barrier(MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
"""
LAUNCH = (
    "mpirun.openmpi --allow-run-as-root --oversubscribe --bind-to none --mca pml ob1 "
    "--mca btl self,vader --mca mpi_yield_when_idle 1 -n 2 ./job"
)


def stands_still() -> bool:
    look = kit.cli("watch t --once").json
    return "after MPI_Barrier" in str(look.get("pause") or look.get("stuck"))


def check() -> tuple[bool, str, str]:
    defines = [f"-DSTEPS={STEPS}", f"-DPAUSE={15 if kit.CONTROL else 2}"]
    compiler = ["mpicc.openmpi", *defines, "-xc", "-", "-o", "job"]
    subprocess.run(compiler, input=PROGRAM, text=True, check=True)
    Path("run").touch()
    words = [kit.BINARY, "record", "--name", "t", "--", *LAUNCH.split()]
    kit.AT_END.enter_context(
        subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    )
    kit.AT_END.callback(Path("run").unlink)
    assert kit.until(stands_still, 200, pause=1), "the job was not seen to stand still"
    steps = kit.cli("snapshot t").must()["steps"]
    return steps <= STEPS, f"some of the job's {STEPS} steps", f"{steps} steps"


kit.main(check)
