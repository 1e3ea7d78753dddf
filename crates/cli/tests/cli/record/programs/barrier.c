/* One barrier, as a program or a plug-in. With -DHOST, it loads plug-ins and runs the one numbered first. */
#ifdef HOST
#include <dlfcn.h>
#include <stdlib.h>
int main(int argc, char **argv) {
    void *plug_ins[] = {dlopen(argv[2], RTLD_NOW), dlopen(argv[3], RTLD_NOW)};
    return ((int (*)(void))dlsym(plug_ins[atoi(argv[1])], "solve"))();
}
#else
#include <mpi.h>
__attribute__((noinline)) int solve(void) {
    return MPI_Init(0, 0) || MPI_Barrier(MPI_COMM_WORLD) || MPI_Finalize();
}
int main(void) { return solve(); }
#endif
