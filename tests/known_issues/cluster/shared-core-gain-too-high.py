"""Two threads work on one counter, which is far slower on two cores than on one.

The job is recorded on one core, and then on all. In the control, each has its own counter.
"""

import os
import subprocess

import kit

DEPENDS_ON_TIMING = True
PROGRAM = """
#include <mpi.h>

static long counters[2][64];

int main(int argc, char **argv) {
  int level;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &level);
  for (int step = 0; step < 30; step++) {
#pragma omp parallel for num_threads(2)
    for (int thread = 0; thread < 2; thread++)
      for (long i = 0; i < 8000000; i++) __sync_fetch_and_add(counters[CONTROL * thread], 1);
    MPI_Barrier(MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
"""


def diagnosed(name, cores):
    launch = f"taskset -c {','.join(map(str, cores))} mpiexec.mpich -n 1 ./job"
    words = [kit.BINARY, "record", "--name", name, "--", *launch.split()]
    subprocess.run(words, check=True, capture_output=True)
    return kit.cli(f"diagnose {name}").json


def check():
    compiler = f"mpicc.mpich -O1 -fopenmp -DCONTROL={int(kit.CONTROL)} -xc - -o job"
    subprocess.run(compiler.split(), input=PROGRAM, text=True, check=True)
    cores = sorted(os.sched_getaffinity(0))
    shared, spread = diagnosed("shared", cores[:1]), diagnosed("spread", cores)
    least, most = next(it for it in shared["findings"] if it["kind"] == "binding")["gain_range_ns"]
    gain = shared["total_ns"] - spread["total_ns"]
    return least <= gain <= most, f"a range that holds the gain of {gain} ns", f"{least} to {most}"


kit.main(check)
