/* 12 steps of two OpenMP threads. In step 8, rank 1's second thread is for 600 ms in the state in
   which the kernel keeps one that waits for a disk. So is the parent of vfork, on any file system.
   With an argument, the first thread works meanwhile. */
#include <mpi.h>
#include <omp.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int rank, level;
    _Atomic int is_done = 0;
    MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &level);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int step = 1; step <= 12; step++) {
        MPI_Pcontrol(7001);
#pragma omp parallel num_threads(2)
        {
            usleep(3000);
            if (step == 8 && rank == 1 && omp_get_thread_num() == 1 && !vfork()) usleep(600000), _exit(0);
            if (step == 8 && rank == 1 && omp_get_thread_num() == 1) is_done = 1;
            for (volatile unsigned sum = 1; step == 8 && rank == 1 && argc > 1 && !is_done;) sum *= 3;
        }
        MPI_Barrier(MPI_COMM_WORLD);
    }
    return MPI_Finalize();
}
