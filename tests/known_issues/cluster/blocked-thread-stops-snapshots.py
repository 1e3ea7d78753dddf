"""A thread of rank 0 stays in MPI_Intercomm_create from step 50 on, and a snapshot ends there.

The job stands still after its 300 steps. In the control, rank 1 joins it at once.
"""

import kit

STEPS = 300
PROGRAM = """
#include <mpi.h>
#include <pthread.h>
#include <ripplecast.h>
#include <unistd.h>

static MPI_Comm aside;

static void *join_groups(void *unused) {
  MPI_Comm both;
  int rank;
  MPI_Comm_rank(aside, &rank);
  MPI_Intercomm_create(MPI_COMM_SELF, 0, aside, !rank, 0, &both);
  return 0;
}

int main(int argc, char **argv) {
  int rank, level;
  pthread_t helper;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_dup(MPI_COMM_WORLD, &aside);
  for (int step = 0; step < STEPS; step++) {
    ripplecast_next_step();
    if (step == 50 && rank == 0) pthread_create(&helper, 0, join_groups, 0);
    if (step == 50 && rank == 1 && CONTROL) join_groups(0);
    usleep(20000);
    MPI_Barrier(MPI_COMM_WORLD);
  }
  ripplecast_next_step();
  MPI_Barrier(MPI_COMM_WORLD);
  while (rank == 1 && access("run", F_OK) == 0) usleep(100000);
  MPI_Allreduce(MPI_IN_PLACE, &level, 1, MPI_INT, MPI_MIN, MPI_COMM_WORLD);
  if (rank == 1 && !CONTROL) join_groups(0);
  if (rank == 0) pthread_join(helper, 0);
  MPI_Finalize();
}
"""


def has_reached_its_end():
    look = kit.cli("watch t --once").json
    return "MPI_Allreduce" in str(look.get("pause") or look.get("stuck"))


def check():
    kit.compile_job(PROGRAM, STEPS=STEPS, CONTROL=kit.CONTROL)
    kit.start_recording("--name t", "-n 2 ./job")
    assert kit.until(has_reached_its_end, 200, pause=1), "the job was not seen to stand still"
    last = kit.cli("snapshot t").must()["last_step"]
    return last >= STEPS - 1, f"a snapshot of all {STEPS} steps", f"one up to step {last}"


kit.main(check)
