"""Agents that get stuck at different times each hold the job up, so it ends over 5 s late.

Each of three ranks in turn stops its own agent, and makes more calls than its ring holds.
"""

import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

PROGRAM = r"""
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
int main(int argc, char **argv) {
    int rank, agent;
    char name[32];
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    sprintf(name, "agent-%d", rank);
    if (fscanf(fopen(name, "r"), "%d", &agent) != 1) MPI_Abort(MPI_COMM_WORLD, 1);
    double began = MPI_Wtime();
    for (int turn = 0; turn < 3; turn++) {
        if (rank == turn) {
            kill(agent, SIGSTOP);
            for (int call = 0; call < 200000; call++)
                MPI_Send(&call, 1, MPI_INT, MPI_PROC_NULL, 0, MPI_COMM_WORLD);
            kill(agent, SIGCONT);
        }
        MPI_Barrier(MPI_COMM_WORLD);
    }
    if (rank == 0) printf("%f\n", MPI_Wtime() - began);
    return MPI_Finalize();
}
"""
LIMIT_S = 7


def held_s(binary: str, folder: Path) -> float:
    def run(*words: str) -> str:
        return subprocess.check_output(words, cwd=folder, text=True, timeout=120)

    (folder / "job.c").write_text(PROGRAM)
    (folder / "agent").write_text(f'#!/bin/sh\necho $$ > agent-$PMI_RANK\nexec "{binary}" "$@"\n')
    (folder / "agent").chmod(0o755)
    run("mpicc.mpich", "job.c")
    job = ["mpirun.mpich", "-n", "3", "env", "RIPPLECAST_AGENT=./agent", "./a.out"]
    said = run(binary, "record", "--name", "t", "--offline", "--spool", "spool", "--", *job)
    return float(said.split()[0])


def main() -> int:
    folder = tempfile.mkdtemp()
    try:
        held = held_s(os.path.abspath(sys.argv[1]), Path(folder))
    finally:
        shutil.rmtree(folder, ignore_errors=True)
    print(f"expected the job to be held up for at most 5 s ({LIMIT_S} allowed), got {held:.1f} s")
    return int(held > LIMIT_S)


if __name__ == "__main__":
    sys.exit(main())
