// An error handler makes a call, and then "throws" or "yields" to a coroutine that makes calls too. Or it "only-throws".
#include <mpi.h>
#include <string>
#include <ucontext.h>
static ucontext_t contexts[2];
static char stack[1 << 20];
static int word, turn;

void leave(MPI_Comm *, int *, ...) {
    MPI_Barrier(MPI_COMM_WORLD);
    throw 1;
}

void only_leave(MPI_Comm *, int *, ...) { throw 1; }

void yield(MPI_Comm *, int *, ...) {
    turn = !turn;
    swapcontext(contexts + !turn, contexts + turn);
}

void fail() { MPI_Send(&word, 1, MPI_INT, 9, 0, MPI_COMM_WORLD); }

void coroutine() {
    for (;;) MPI_Barrier(MPI_COMM_WORLD), fail();
}

int main(int argc, char **argv) {
    MPI_Errhandler handler;
    MPI_Init(&argc, &argv);
    std::string how = argv[1];
    MPI_Comm_create_errhandler(how == "throws" ? leave : how == "only-throws" ? only_leave : yield, &handler);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, handler);
    getcontext(contexts + 1);
    contexts[1].uc_stack = {stack, 0, sizeof stack};
    makecontext(contexts + 1, coroutine, 0);
    for (int round = 0; round < 10; round++) try { fail(); } catch (int) {}
    return MPI_Finalize();
}
