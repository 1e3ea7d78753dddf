/* A signal comes within MPI_Comm_free, and its handler makes a call. The callback that raised it then makes
   one too. With "nodefer" the signal is never blocked, and with "unblocked" it was at the first call. */
#include <mpi.h>
#include <signal.h>
#include <string.h>

void on_signal(int number) { MPI_Barrier(MPI_COMM_SELF); }

int on_delete(MPI_Comm comm, int key, void *value, void *state) {
    int one = 1, sum;
    raise(SIGUSR1);
    MPI_Allreduce(&one, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    return 0;
}

int main(int argc, char **argv) {
    int key, is_deferred = strcmp(argv[1], "nodefer") != 0;
    MPI_Comm comm;
    sigset_t signals;
    sigemptyset(&signals);
    sigaddset(&signals, SIGUSR1);
    if (is_deferred) sigprocmask(SIG_BLOCK, &signals, 0);
    MPI_Init(&argc, &argv);
    MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, on_delete, &key, 0);
    sigaction(SIGUSR1, &(struct sigaction){.sa_handler = on_signal, .sa_flags = is_deferred ? 0 : SA_NODEFER}, 0);
    for (int turn = 0; turn < 10; turn++) {
        MPI_Comm_dup(MPI_COMM_WORLD, &comm);
        MPI_Comm_set_attr(comm, key, 0);
        sigprocmask(SIG_UNBLOCK, &signals, 0);
        MPI_Comm_free(&comm);
    }
    return MPI_Finalize();
}
