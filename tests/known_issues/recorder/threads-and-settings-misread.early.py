"""A rank sleeps until its listener hears. In a job of three steps, that is taken for compute."""

import json
import os
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

DEPENDS_ON_TIMING = True
PROGRAM = r"""
#include <mpi.h>
#include <pthread.h>
#include <semaphore.h>
#include <unistd.h>
enum { STEPS = CONTROL ? 30 : 3 };
sem_t heard;
void *hear(void *unused) {
    for (int step = 0, word; step < STEPS; step++) {
        MPI_Recv(&word, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        sem_post(&heard);
    }
    return 0;
}
int main(int argc, char **argv) {
    int rank, word;
    pthread_t listener;
    MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &word);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    sem_init(&heard, 0, 0);
    if (rank) pthread_create(&listener, 0, hear, 0);
    for (int step = 0; step < STEPS; step++) {
        MPI_Pcontrol(7001);
        if (rank) sem_wait(&heard);
        usleep(!rank && step == 2 ? 1000000 : 5000);
        MPI_Send(&step, 1, MPI_INT, !rank, 0, MPI_COMM_WORLD);
        if (!rank) MPI_Recv(&word, 1, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
    if (rank) pthread_join(listener, 0);
    return MPI_Finalize();
}
"""


def waited_s(binary: str, folder: Path) -> float:
    env = {**os.environ, "RIPPLECAST_HOME": str(folder / "home"), "RIPPLECAST_URL": ""}

    def run(*words: str) -> str:
        return subprocess.check_output(words, cwd=folder, env=env, text=True, timeout=120)

    (folder / "job.c").write_text(PROGRAM)
    run("mpicc.mpich", "-pthread", f"-DCONTROL={int('--control' in sys.argv)}", "job.c")
    run(binary, "record", "--name", "t", "--", "mpirun.mpich", "-n", "2", "./a.out")
    waits = json.loads(run(binary, "--json", "waits", "t", "--ranks", "1"))
    return float(waits["ranks"][0]["waiting_ns"]) / 1e9


def main() -> int:
    with tempfile.TemporaryDirectory() as folder:
        try:
            waited = waited_s(os.path.abspath(sys.argv[1]), Path(folder))
        except Exception:
            traceback.print_exc()
            return 2
    print(f"expected rank 1 to have waited for over 0.9 s, got {waited:.2f} s")
    return int(waited < 0.9)


if __name__ == "__main__":
    sys.exit(main())
