"""The last call of a user's function named `mpi_halo` is put in `main`, and is not counted."""

import csv
import os
import subprocess
import sys
import tempfile
from pathlib import Path

SOURCE = """#include <mpi.h>
__attribute__((noinline)) void NAME(void) { MPI_Barrier(MPI_COMM_WORLD); }
int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    for (int i = 0; i < 20; i++) NAME();
    MPI_Finalize();
    return 0;
}
"""
name = "halo" if "--control" in sys.argv else "mpi_halo"
binary = os.path.abspath(sys.argv[1])
with tempfile.TemporaryDirectory() as folder:
    env = {key: value for key, value in os.environ.items() if "RIPPLECAST" not in key}
    env["RIPPLECAST_HOME"] = f"{folder}/home"
    Path(folder, "job.c").write_text(SOURCE)
    for words in (
        ["mpicc.mpich", "-O2", f"-DNAME={name}", "job.c", "-o", "job"],
        [binary, "record", "--name", "job", "--", "mpirun.mpich", "-n", "2", "./job"],
        [binary, "export", "job", "-o", "job.csv"],
        [binary, "--json", "traces", "job"],
    ):
        done = subprocess.run(words, cwd=folder, env=env, capture_output=True, check=False)
        if done.returncode:
            print(done.stderr.decode())
            sys.exit(2)
    lines = Path(folder, "job.csv").read_text().splitlines()
rows = csv.DictReader(line for line in lines if not line.startswith("#"))
regions = {row["region"] for row in rows if row["op"] == "barrier"}
is_counted = b"tail calls" in done.stdout
print(f"expected barriers in {name} or a count, got {regions}, counted: {is_counted}")
sys.exit(int(regions != {name} and not is_counted) if regions else 2)
