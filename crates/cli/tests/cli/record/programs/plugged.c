/* Runs the plug-in alpha.so in 6 steps and beta.so in 24, each at the other's addresses. With "overwrites" they have
   one path, and with "aside" another thread loads them. */
#include <mpi.h>
#include <time.h>
#ifdef NAME
const char table[TABLE] = {1};
void NAME(void) {
    for (clock_t began = clock(); clock() - began < CLOCKS_PER_SEC / 10;)
        for (volatile int round = 0; round < 100000; round++) {}
    MPI_Barrier(MPI_COMM_WORLD);
    __asm__ volatile("");
}
#else
#include <dlfcn.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#define IS(name) (strcmp(argv[1], name) == 0)

void *load(void *path) { return dlopen(path, RTLD_NOW); }

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    for (int step = 0; step < 30; step++) {
        char *path = IS("overwrites") ? "./kernel.so" : step < 6 ? "./alpha.so" : "./beta.so";
        void *library;
        pthread_t thread;
        MPI_Pcontrol(7001);
        if (IS("overwrites") && (step == 0 || step == 6)) system(step ? "cp beta.so kernel.so" : "cp alpha.so kernel.so");
        if (IS("aside")) pthread_create(&thread, 0, load, path), pthread_join(thread, &library);
        else library = load(path);
        ((void (*)(void))dlsym(library, step < 6 ? "alpha" : "beta"))();
        dlclose(library);
    }
    return MPI_Finalize();
}
#endif
