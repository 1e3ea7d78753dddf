/* Signals its own process whenever the recorder lists its libraries, and fails unless the main thread handles that at once. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <link.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>
static __thread volatile int is_armed, handled;
static int sent, missed;

void on_signal(int number) {
    volatile char frame[1 << 20];
    for (int at = sizeof frame; at > 0; at -= 1024) frame[at - 1] = 0;
    handled++;
}

int dl_iterate_phdr(int (*visit)(struct dl_phdr_info *, size_t, void *), void *state) {
    static typeof(dl_iterate_phdr) *real;
    if (!real) real = dlvsym(RTLD_NEXT, "dl_iterate_phdr", "GLIBC_2.2.5");
    if (is_armed) handled = 0, sent++, kill(getpid(), SIGALRM), missed += !handled;
    return real(visit, state);
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    signal(SIGALRM, on_signal);
    is_armed = 1;
    MPI_Barrier(MPI_COMM_WORLD);
    is_armed = 0;
    printf("%d of %d signals were missed\n", missed, sent);
    MPI_Finalize();
    return missed || !sent;
}
