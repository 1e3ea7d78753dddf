"""Under the prolog, a large job's build fails after the job has ended, and its spool is gone.

A step region that the job lacks makes the build fail. The control's job is small, so it fails soon.
"""

from pathlib import Path

import kit

DEPENDS_ON_TIMING = True
PROGRAM = """
#include <mpi.h>
#include <unistd.h>

int main(int argc, char **argv) {
  MPI_Init(&argc, &argv);
  for (int call = 0; call < CALLS; call++) {
    if (call % 1000 == 0) usleep(1000);
    MPI_Barrier(MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
"""


def check():
    cluster = kit.Cluster(2)
    kit.compile_job(PROGRAM, CALLS=10 if kit.CONTROL else 12_000_000)
    kit.launch("-n 1 ./job", kit.prolog(**cluster.client(), RIPPLECAST_STEP_REGION="absent"))
    (trace,) = cluster.cli("traces").must()["traces"]
    assert kit.until(lambda: cluster.state(trace["trace"]) == "failed", 120), "it did not fail"
    files = len(list(Path("spools").glob("**/*.spool")))
    return files > 0, "the spool of a failed trace", f"{files} files"


kit.main(check)
