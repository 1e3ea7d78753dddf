"""A Fortran job runs under a profiler that writes a report in `MPI_Finalize`, for 400 ms.

That time becomes part of the last step. The control leaves the profiler out.
"""

import csv
import os
import subprocess

import kit

DEPENDS_ON_TIMING = True
PROGRAM = """
program job
  use mpi
  integer :: e, step
  call MPI_Init(e)
  do step = 1, 12
    call MPI_Pcontrol(7001)
    call MPI_Barrier(MPI_COMM_WORLD, e)
  end do
  call MPI_Finalize(e)
end
"""
PROFILER = r"""
#include <mpi.h>
#include <unistd.h>
static int report(void) {
    usleep(400000);
    PMPI_Barrier(MPI_COMM_WORLD);
    return PMPI_Finalize();
}
int MPI_Finalize(void) { return report(); }
void mpi_finalize_(int *error) { *error = report(); }
"""


def check():
    for line, source in [
        ("mpif90.mpich -ffree-form -xf95 - -o job", PROGRAM),
        ("mpicc.mpich -shared -fPIC -xc - -o profiler.so", PROFILER),
    ]:
        subprocess.run(line.split(), input=source, text=True, check=True)
    if not kit.CONTROL:
        os.environ["LD_PRELOAD"] = os.path.abspath("profiler.so")
    kit.must("record", "--name", "t", "--", kit.LAUNCHERS["mpich"], "-n", 2, "./job")
    rows = csv.DictReader(kit.must("export", "t", "--output", "-").splitlines())
    last = [it for it in rows if it["step"] == "12" and it["rank"] == "0"]
    took_ms = (int(last[-1]["end_ns"]) - int(last[0]["start_ns"])) / 1e6
    return took_ms < 300, "a last step without the report", f"one of {took_ms:.0f} ms"


kit.main(check)
