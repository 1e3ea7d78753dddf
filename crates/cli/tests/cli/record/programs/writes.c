/* Step 1 polls a write. Step 2 polls a receive that cannot complete yet, and then writes.
 * Step 3 probes beside an open write, and tests a request that is done.
 * Step 5 polls a write beside an open receive, and step 6 polls both in turn.
 * With an argument, another thread has called MPI before. */
#include <mpi.h>
#include <pthread.h>
#include <ripplecast.h>
#include <stdlib.h>
#include <unistd.h>

enum { BYTES = 32 << 20 };

void *help(void *unused) {
    int word = 0;
    MPI_Sendrecv_replace(&word, 1, MPI_INT, 0, 0, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    return 0;
}

int main(int argc, char **argv) {
    MPI_File file;
    MPI_Request request;
    int done = 0, word = 0, got;
    char *data = calloc(BYTES, 1);
    pthread_t helper;
    MPI_Init_thread(&argc, &argv, argc > 1 ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE, &got);
    if (argc > 1) pthread_create(&helper, 0, help, 0), pthread_join(helper, 0);
    MPI_File_open(MPI_COMM_SELF, "out", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
    ripplecast_next_step();
    MPI_File_iwrite_at(file, 0, data, BYTES, MPI_BYTE, &request);
    while (!done) MPI_Test(&request, &done, MPI_STATUS_IGNORE);
    ripplecast_next_step();
    MPI_Irecv(&got, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, &request);
    for (int poll = 0; poll < 9; poll++) MPI_Test(&request, &done, MPI_STATUS_IGNORE);
    MPI_File_write_at(file, 0, &word, 1, MPI_INT, MPI_STATUS_IGNORE);
    MPI_Send(&word, 1, MPI_INT, 0, 0, MPI_COMM_WORLD);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    MPI_Request write;
    MPI_File_iwrite_at(file, 0, data, 8, MPI_BYTE, &write);
    MPI_Iprobe(0, 0, MPI_COMM_WORLD, &done, MPI_STATUS_IGNORE);
    ripplecast_next_step();
    for (int poll = 0; poll < 9; poll++) {
        MPI_Test(&request, &done, MPI_STATUS_IGNORE);
        usleep(1000);
        MPI_Iprobe(0, 0, MPI_COMM_WORLD, &done, MPI_STATUS_IGNORE);
    }
    ripplecast_next_step();
    MPI_Wait(&write, MPI_STATUS_IGNORE);
    MPI_Irecv(&got, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, &request);
    ripplecast_next_step();
    MPI_File_iwrite_at(file, 0, data, BYTES, MPI_BYTE, &write);
    for (done = 0; !done;) MPI_Test(&write, &done, MPI_STATUS_IGNORE);
    MPI_File_iwrite_at(file, 0, data, BYTES, MPI_BYTE, &write);
    ripplecast_next_step();
    for (int poll = 0; poll < 9; poll++) {
        MPI_Test(&request, &done, MPI_STATUS_IGNORE);
        usleep(10);
        MPI_Test(&write, &done, MPI_STATUS_IGNORE);
        usleep(10);
    }
    ripplecast_next_step();
    MPI_Send(&word, 1, MPI_INT, 0, 0, MPI_COMM_WORLD);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    MPI_Wait(&write, MPI_STATUS_IGNORE);
    MPI_File_close(&file);
    return MPI_Finalize();
}
