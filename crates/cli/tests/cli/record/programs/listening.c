/* A pipeline of ARGV[2] steps. Rank 1 replies once its listener has heard from rank 0, which stalls in the
   last step but one. ARGV[1] says whether its main thread "spins" or "sleeps" until then. The first message comes
   "early", before rank 1 has begun step 1, "late", in that step, or by chance, as ARGV[3] says. "met" is early after barriers. */
#include <mpi.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>
static sem_t heard;
static int steps;

void *hear(void *unused) {
    for (int step = 1, word; step <= steps; step++) {
        MPI_Recv(&word, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        sem_post(&heard);
    }
    return 0;
}

int main(int argc, char **argv) {
    int rank, word, spins = strcmp(argv[1], "spins") == 0;
    pthread_t listener;
    int is_late = strcmp(argv[3], "late") == 0, has_met = strcmp(argv[3], "met") == 0;
    int is_early = has_met || strcmp(argv[3], "early") == 0;
    steps = atoi(argv[2]);
    MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &word);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    sem_init(&heard, 0, 0);
    if (has_met) MPI_Barrier(MPI_COMM_WORLD), MPI_Barrier(MPI_COMM_WORLD);
    if (rank) pthread_create(&listener, 0, hear, 0);
    if (rank && is_early) sem_wait(&heard), sem_post(&heard);
    for (int step = 1; step <= steps; step++) {
        MPI_Pcontrol(7001);
        if (is_late && rank && step == 1) mkdir("begun", 0700);
        while (is_late && !rank && step == 1 && rmdir("begun")) usleep(100);
        while (rank && (spins ? sem_trywait(&heard) : sem_wait(&heard))) {}
        usleep(!rank && step == steps - 1 ? 1000000 : 5000);
        MPI_Send(&step, 1, MPI_INT, !rank, 0, MPI_COMM_WORLD);
        if (!rank) MPI_Recv(&word, 1, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
    if (rank) pthread_join(listener, 0);
    return MPI_Finalize();
}
