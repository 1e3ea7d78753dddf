/* Calls that come from where a recorder might not look. With -DLIBRARY, a plug-in that sends to
 * itself. Without, a program that makes one such exchange in each of four ways, and then three more
 * on threads that end at once. With an argument, even MPI_Init is the plug-in's. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <mpi.h>
#include <pthread.h>

#ifdef LIBRARY
void start(void) { MPI_Init_thread(NULL, NULL, MPI_THREAD_SERIALIZED, &(int){0}); }
void *swap(void *unused) {
    MPI_Sendrecv_replace(&(int){0}, 1, MPI_INT, 0, 0, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    return unused;
}
#else
typedef int Swap(void *, int, MPI_Datatype, int, int, int, int, MPI_Comm, MPI_Status *);

int main(int argc, char **argv) {
    void *early = dlopen("./early.so", RTLD_NOW | RTLD_DEEPBIND);
    Swap *kept = dlsym(early, "MPI_Sendrecv_replace");
    if (argc > 1) ((void (*)(void))dlsym(early, "start"))();
    else MPI_Init_thread(NULL, NULL, MPI_THREAD_SERIALIZED, &(int){0});
    void *late = dlopen("./late.so", RTLD_LAZY | RTLD_DEEPBIND);
    void *(*swaps[])(void *) = {dlsym(early, "swap"), dlsym(late, "swap")};
    Swap *own[] = {kept, dlsym(late, "PMPI_Sendrecv_replace")};
    for (int way = 0; way < 2; way++) {
        swaps[way](NULL);
        own[way](&(int){0}, 1, MPI_INT, 0, 0, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
    for (int turn = 0; turn < 3; turn++) {
        pthread_t thread;
        pthread_create(&thread, NULL, swaps[1], NULL), pthread_join(thread, NULL);
    }
    return MPI_Finalize();
}
#endif
