"""Rank 1 replies once its listening thread has heard from rank 0, which stalls for 1 s in step 2.

The first message comes before rank 1 has begun step 1. In the control, it comes in that step.
"""

import subprocess

import kit

PROGRAM = """
#include <mpi.h>
#include <pthread.h>
#include <semaphore.h>
#include <unistd.h>

static sem_t heard;

static void *hear(void *unused) {
  for (int step = 1, word; step <= 3; step++) {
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
  if (rank && !CONTROL) pthread_create(&listener, 0, hear, 0), sem_wait(&heard), sem_post(&heard);
  if (rank && !CONTROL) usleep(20000);
  for (int step = 1; step <= 3; step++) {
    MPI_Pcontrol(7001);
    if (rank && CONTROL && step == 1) pthread_create(&listener, 0, hear, 0);
    while (rank && sem_trywait(&heard)) {}
    usleep(!rank && step == 2 ? 1000000 : 5000);
    MPI_Send(&step, 1, MPI_INT, !rank, 0, MPI_COMM_WORLD);
    if (!rank) MPI_Recv(&word, 1, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }
  if (rank) pthread_join(listener, 0);
  MPI_Finalize();
}
"""


def check():
    compiler = f"mpicc.mpich -pthread -DCONTROL={int(kit.CONTROL)} -xc - -o job"
    subprocess.run(compiler.split(), input=PROGRAM, text=True, check=True)
    words = [kit.BINARY, "record", "--name", "t", "--", "mpiexec.mpich", "-n", "2", "./job"]
    subprocess.run(words, check=True, capture_output=True)
    run = kit.cli("run t --trim rank=0,step=2,over=500ms,to=5ms").must()
    least = run["range"]["total_ns"][0] if run["range"] else run["total_ns"]
    return least < 500e6, "that the run may take under 0.5 s without the stall", f"{least} ns"


kit.main(check)
