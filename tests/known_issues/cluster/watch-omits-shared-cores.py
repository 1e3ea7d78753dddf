"""`watch` lacks the finding on shared cores that `diagnose` gives for the same steps.

Three threads share one core. In the control there is one thread.
"""

import os

import kit

PROGRAM = """
#include <mpi.h>
#include <ripplecast.h>
#include <unistd.h>

int main(int argc, char **argv) {
  int level;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &level);
  while (access("run", F_OK) == 0) {
    ripplecast_next_step();
#pragma omp parallel num_threads(CONTROL ? 1 : 3)
    for (volatile long round = 0; round < 8000000; round++) {}
    MPI_Barrier(MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
"""


def check():
    flags = f"-fopenmp -I{kit.INCLUDE} -DCONTROL={int(kit.CONTROL)}"
    kit.shell(f"mpicc.openmpi {flags} -xc - -o job", PROGRAM)
    kit.start_recording("--name t", f"-n 1 taskset -c {min(os.sched_getaffinity(0))} ./job")

    def late_look():
        look = kit.cli("watch t --once").json
        judged = (look.get("trend") or {}).get("judged")
        return judged and judged["last_step"] >= 60 and look

    look = kit.until(late_look, 200, 0.5)
    judged = look["trend"]["judged"]
    kit.cli("snapshot t --name s").must()
    later = kit.cli(f"diagnose s --steps {judged['first_step']}..{judged['last_step']}").must()
    watched, diagnosed = (
        any(f["kind"] == "binding" for f in it["findings"]) for it in (look, later)
    )
    assert diagnosed != kit.CONTROL, later
    return watched == diagnosed, "the shared cores in `watch` too", look["answer"]


kit.main(check)
