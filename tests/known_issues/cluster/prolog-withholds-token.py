"""A job whose own URL names another server of the prolog's cluster uploads nothing."""

import os
import subprocess
from pathlib import Path

import kit

PROGRAM = """#include <mpi.h>
#include <unistd.h>
int main() {
  MPI_Init(0, 0);
  for (int step = 0; step < 100; step++) usleep(100000), MPI_Barrier(MPI_COMM_WORLD);
  MPI_Finalize();
}
"""


def check():
    Path("job.c").write_text(PROGRAM)
    kit.shell("mpicc.mpich job.c -o job")
    kit.cli("access setup --dir access --hosts 127.0.0.1").must()
    cluster = kit.Cluster(2, access=os.path.abspath("access"))
    own = os.environ | cluster.client([int(not kit.CONTROL)]) | {"SLURM_JOB_ID": "4711"}
    prolog = [kit.BINARY, "slurm", "prolog", "--spools", os.path.abspath("spools")]
    lines = subprocess.check_output(prolog, env=own | cluster.client([0]), text=True).splitlines()
    exported = dict(line.removeprefix("export ").split("=", 1) for line in lines)
    subprocess.run(["mpirun.mpich", "-n", "2", "./job"], env=own | exported, check=True)
    traces = cluster.cli("traces").must()["traces"]
    return bool(traces), "the job's trace", f"{len(traces)} traces"


kit.main(check)
