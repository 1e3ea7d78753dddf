/* Prints those of its arguments that name a function which MPI itself exports, and that a caller
 * who looks there first would reach without passing through the recorder. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>

int main(int argc, char **argv) {
    Dl_info place;
    MPI_Init(NULL, NULL);
    dladdr(dlsym(RTLD_NEXT, "PMPI_Get_count"), &place);
    void *mpi = dlopen(place.dli_fname, RTLD_LAZY | RTLD_NOLOAD);
    FILE *missed = fopen("missed", "w");
    for (int at = 1; at < argc; at++)
        if (dladdr(dlsym(mpi, argv[at]), &place) && !strstr(place.dli_fname, "ripplecast_recorder"))
            fprintf(missed, "%s\n", argv[at]);
    return MPI_Finalize();
}
