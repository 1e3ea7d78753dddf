/* A program and its library, which other builds replace before either has made a call. */
#include <mpi.h>
#include <stdio.h>

static __attribute__((noinline)) void SUM(void) { MPI_Barrier(MPI_COMM_WORLD); }

#ifdef LIBRARY
void model(void) { SUM(); }
#else
void model(void);

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    if (rename("model.new", "model.so") || rename("job.new", "job")) return 1;
    model();
    SUM();
    return MPI_Finalize();
}
#endif
