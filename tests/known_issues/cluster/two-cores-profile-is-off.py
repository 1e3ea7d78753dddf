"""A rank waits for its core in one of two short functions, and `profile` gives the other half.

In the control it waits alike in both.
"""

import os
import subprocess

import kit

DEPENDS_ON_TIMING = True
PROGRAM = """
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

#define WORK for (clock_t end = clock() + 8000; clock() < end;) for (volatile int i = 99999; i--;)
__attribute__((noipa)) void crowded(void) { WORK; }
__attribute__((noipa)) void alone(void) { WORK; }

int main(int argc, char **argv) {
  int rivals[6];
  double own = 0;
  for (int at = 0; at < 6; at++)
    if (!(rivals[at] = fork())) for (prctl(PR_SET_PDEATHSIG, SIGKILL), alarm(200);;) {}
  MPI_Init(&argc, &argv);
  double began = MPI_Wtime();
  for (int step = 0; step < (CONTROL ? 60 : 120); step++) {
    own -= MPI_Wtime();
    for (int at = 0; at < 6; at++) kill(rivals[at], SIGCONT);
    crowded();
    for (int at = 0; at < 6 * !CONTROL; at++) kill(rivals[at], SIGSTOP);
    own += MPI_Wtime();
    alone();
    MPI_Barrier(MPI_COMM_WORLD);
  }
  printf("%f", own / (MPI_Wtime() - began));
  return MPI_Finalize();
}
"""


def check():
    kit.shell(f"mpicc.mpich -O1 -DCONTROL={int(kit.CONTROL)} -xc - -o job", PROGRAM)
    launch = f"mpiexec.mpich -n 1 taskset -c {max(os.sched_getaffinity(0))} ./job"
    words = [kit.BINARY, "--json", "record", "--name", "t", "--", *launch.split()]
    said = subprocess.run(words, check=True, capture_output=True, text=True).stderr
    timed = next(float(line[:8]) for line in said.splitlines() if line.startswith("0."))
    profile = kit.cli("profile t").must()
    own = sum(it["critical_ns"] for it in profile["functions"] if it["function"] == "crowded")
    share = own / profile["path_ns"]
    return abs(share - timed) < 0.12, f"{timed:.0%} in `crowded`, by its timer", f"{share:.0%}"


kit.main(check)
