"""A recorded job's polls of a file request are communication while a receive is open too."""

import os
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

DEPENDS_ON_TIMING = True
PROGRAM = r"""
#include <mpi.h>
#include <stdlib.h>
enum { BYTES = 64 << 20 };
int main(int argc, char **argv) {
    MPI_File file;
    MPI_Request write, receive;
    int done = 0, word;
    MPI_Init(&argc, &argv);
    MPI_File_open(MPI_COMM_SELF, "out", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
    MPI_Irecv(&word, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, &receive);
    char *data = calloc(BYTES, 1);
    for (int failed = 0; failed < 10;) {
        MPI_Pcontrol(7001);
        MPI_File_iwrite_at(file, 0, data, BYTES, MPI_BYTE, &write);
        for (done = 0; !done; failed += !done) MPI_Test(&write, &done, MPI_STATUS_IGNORE);
    }
    MPI_Send(&done, 1, MPI_INT, 0, 0, MPI_COMM_WORLD);
    MPI_Wait(&receive, MPI_STATUS_IGNORE);
    MPI_File_close(&file);
    return MPI_Finalize();
}
"""


def polls(binary: str, folder: Path) -> int:
    env = {**os.environ, "RIPPLECAST_HOME": str(folder / "home"), "RIPPLECAST_URL": ""}

    def run(*words: str) -> str:
        return subprocess.check_output(words, cwd=folder, env=env, text=True, timeout=120)

    (folder / "job.c").write_text(PROGRAM)
    run("mpicc.mpich", "job.c")
    run(binary, "record", "--name", "t", "--", "mpirun.mpich", "-n", "1", "./a.out")
    run(binary, "export", "t", "-o", "t.csv")
    return (folder / "t.csv").read_text().count(",test,")


def main() -> int:
    with tempfile.TemporaryDirectory() as folder:
        try:
            count = polls(os.path.abspath(sys.argv[1]), Path(folder))
        except Exception:
            traceback.print_exc()
            return 2
    print(f"expected no poll that counts as communication, got {count}")
    return int(count > 0)


if __name__ == "__main__":
    sys.exit(main())
