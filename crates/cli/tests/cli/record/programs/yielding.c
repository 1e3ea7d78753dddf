/* A callback within each of ten waits yields to another context, which makes a call and yields back. The wait is
   "main"'s or the "coroutine"'s, whose stack is an "array" in main or lies in the "heap". */
#include <malloc.h>
#include <mpi.h>
#include <string.h>
#include <ucontext.h>
#define BYTES (1 << 20)
static ucontext_t contexts[2];
static int turn, waiter, is_done;

void yield(void) { turn = !turn, swapcontext(contexts + !turn, contexts + turn); }
int on_query(void *state, MPI_Status *status) {
    yield();
    MPI_Status_set_cancelled(status, 0), MPI_Status_set_elements(status, MPI_BYTE, 0);
    return 0;
}
int on_other() { return 0; }

void work(void) {
    if (turn != waiter) {
        while (!is_done) MPI_Barrier(MPI_COMM_SELF), yield();
        return;
    }
    for (int step = 0; step < 10; step++) {
        int rank, word;
        MPI_Request requests[3];
        MPI_Comm_rank(MPI_COMM_WORLD, &rank);
        MPI_Irecv(&word, 1, MPI_INT, !rank, 0, MPI_COMM_WORLD, requests);
        MPI_Isend(&rank, 1, MPI_INT, !rank, 0, MPI_COMM_WORLD, requests + 1);
        MPI_Grequest_start(on_query, on_other, on_other, 0, requests + 2);
        MPI_Grequest_complete(requests[2]);
        MPI_Waitall(3, requests, (MPI_Status[3]){0});
    }
    is_done = 1;
}

int main(int argc, char **argv) {
    char array[BYTES];
    MPI_Init(&argc, &argv);
    MPI_Barrier(MPI_COMM_WORLD);
    mallopt(M_MMAP_MAX, 0);
    waiter = strstr(argv[1], "coroutine") != 0;
    getcontext(contexts + 1);
    contexts[1].uc_stack = (stack_t){strstr(argv[1], "array") ? array : malloc(BYTES), 0, BYTES};
    contexts[1].uc_link = contexts;
    makecontext(contexts + 1, work, 0);
    work();
    return MPI_Finalize();
}
