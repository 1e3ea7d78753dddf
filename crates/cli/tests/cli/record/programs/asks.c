/* Uses a function of MPI 4 if the linker says that MPI has it, as mpi4py does, and prints how many
 * ways of asking said so. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <mpi.h>
#include <stdio.h>

typedef int Send(const void *, MPI_Count, MPI_Datatype, int, int, MPI_Comm);
Send MPI_Send_c __attribute__((weak));
Send *volatile in_data = MPI_Send_c;

int main(void) {
    int rank, value = 0, found = !!dlsym(RTLD_DEFAULT, "MPI_Isendrecv");
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    Send *ways[] = {MPI_Send_c, in_data, dlsym(RTLD_DEFAULT, "MPI_Send_c")};
    for (int way = 0; way < 3; way++) {
        found += !!ways[way];
        if (!rank) MPI_Recv(&value, 1, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        else if (!ways[way]) MPI_Send(&value, 1, MPI_INT, 0, 0, MPI_COMM_WORLD);
        else if (ways[way](&value, 1, MPI_INT, 0, 0, MPI_COMM_WORLD)) return 1;
    }
    if (rank) fprintf(fopen("found", "w"), "%d", found);
    return MPI_Finalize();
}
