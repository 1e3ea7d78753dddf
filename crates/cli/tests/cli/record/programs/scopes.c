/* A host that loads plug-ins, each in a scope of its own, as Python does. With -DSERIAL, a solver
 * with MPI stubs for one process. With -DMODEL, one that has the real MPI. The host sums once more
 * through an address that it looked up before MPI_Init. */
#include <dlfcn.h>
#include <stdlib.h>

#if defined SERIAL
int MPI_Init(void *count, void *words) { return 7; }
int MPI_Allreduce(int *from, int *to, int count, int type, int op, int comm) { return *to = *from, 0; }
void mpi_barrier_(int *comm, int *error) { *error = 7; }
/* A jump, so its return address is the host's. */
int start(void) { return MPI_Init(0, 0); }
int solve(void) {
    int one = 1, sum = 0, error = 0;
    MPI_Allreduce(&one, &sum, 1, 1, 1, 0), mpi_barrier_(&one, &error);
    return sum == 1 && error == 7;
}
#elif defined MODEL
#include <mpi.h>
int start(void) { return MPI_Init(0, 0); }
int solve(__typeof__(MPI_Allreduce) *early) {
    int one = 1, sum = 0, again = 0;
    MPI_Allreduce(&one, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    early(&sum, &again, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    return MPI_Finalize() == 0 && again == 4;
}
#else
#define CALL(library, name, ...) ((int (*)())dlsym(library, name))(__VA_ARGS__)
int main(int argc, char **argv) {
    void *first = dlopen(argv[1], RTLD_NOW), *second = dlopen(argv[2], RTLD_NOW);
    void *serial = argv[1][2] == 's' ? first : second, *model = serial == first ? second : first;
    void *early = dlsym(model, "MPI_Allreduce");
    return CALL(serial, "start") != 7 || CALL(model, "start") || !CALL(serial, "solve") ||
           !CALL(model, "solve", early);
}
#endif
