/* Fails if MPI_Init leaves it a child or a signal. Then its own child passes marks, step after step. */
#define _GNU_SOURCE
#include <signal.h>
#include <sys/wait.h>
#include <unistd.h>

#include "ripplecast.h"

static void child_ended(int number) { _exit(9); }

int main(int argc, char **argv) {
    if (argc > 1) signal(SIGCHLD, child_ended);
    MPI_Init(NULL, NULL);
    if (waitpid(-1, NULL, WNOHANG | __WALL) != -1) return 8;
    for (int step = 1; step <= 20; step++) {
        ripplecast_step(step);
        if (argc == 1 && fork() == 0) {
            for (int field = 0; field < 50; field++) ripplecast_enter("child");
            _exit(0);
        }
        wait(NULL);
        usleep(30000);
        MPI_Barrier(MPI_COMM_WORLD);
    }
    return MPI_Finalize();
}
