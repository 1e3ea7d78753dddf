/* Makes calls of many kinds on painted stacks. One rank writes how much of its stack each took to the file ARGV[1]. */
#include <mpi.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
#define WORLD MPI_COMM_WORLD
#define BYTES (1 << 20)
static char stack[BYTES] __attribute__((aligned(4096)));
static int rank, word, sum, counts[2] = {1, 1}, places[2] = {0, 1}, both[2], theirs[2];
static MPI_Comm comm;
static MPI_Request request;
static MPI_Datatype pair;
static void (*current)(void);

void mark(void) { MPI_Pcontrol(7004, "region"), MPI_Pcontrol(7005); }
void nobody(void) { MPI_Send(&word, 1, MPI_INT, MPI_PROC_NULL, 0, WORLD); }
void late(void) { usleep(3000), nobody(); }
void post(void) { MPI_Irecv(both, 1, pair, rank, 0, WORLD, &request); }
void test(void) { for (int turn = 0; turn < 100; turn++) MPI_Test(&request, &word, MPI_STATUS_IGNORE); }
void tell(void) { MPI_Send(theirs, 1, pair, rank, 0, WORLD); }
void end(void) { MPI_Wait(&request, MPI_STATUS_IGNORE); }
void flood(void) { for (int turn = 0; turn < 300000; turn++) nobody(); }
void add(void) { MPI_Allreduce(&word, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_SELF); }
void swap(void) { MPI_Alltoallv(both, counts, places, MPI_INT, theirs, counts, places, MPI_INT, MPI_COMM_SELF); }
void split(void) { MPI_Comm_split(MPI_COMM_SELF, 0, 0, &comm); }
void release(void) { MPI_Comm_free(&comm); }
void ahead(void) { MPI_Comm_dup(MPI_COMM_SELF, &comm), MPI_Comm_set_attr(comm, places[1], 0); }
int on_delete(MPI_Comm comm, int key, void *value, void *state) { return late(), 0; }

void on_signal(int number) { current(); }
void *in_thread(void *unused) { return current(), unused; }

size_t depth(void (*calls)(void), int is_thread) {
    size_t untouched = 0;
    pthread_t thread;
    pthread_attr_t attributes;
    memset(stack, 0x5a, BYTES);
    current = calls;
    if (is_thread) {
        pthread_attr_init(&attributes);
        pthread_attr_setstack(&attributes, stack, BYTES);
        if (pthread_create(&thread, &attributes, in_thread, 0) || pthread_join(thread, 0)) abort();
    } else {
        raise(SIGUSR1);
    }
    while (stack[untouched] == 0x5a) untouched++;
    return BYTES - untouched;
}

int main(int argc, char **argv) {
#define CASE(name) {#name, name}
    struct { const char *name; void (*calls)(void); } cases[] = {
        CASE(mark), CASE(nobody), CASE(late), CASE(post), CASE(test), CASE(tell), CASE(end), CASE(flood),
        CASE(add), CASE(swap), CASE(split), CASE(release), CASE(ahead), {"callback", release},
    };
    MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &word);
    MPI_Type_contiguous(2, MPI_INT, &pair), MPI_Type_commit(&pair);
    MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, on_delete, places + 1, 0);
    sigaltstack(&(stack_t){.ss_sp = stack, .ss_size = BYTES}, 0);
    sigaction(SIGUSR1, &(struct sigaction){.sa_handler = on_signal, .sa_flags = SA_ONSTACK}, 0);
    FILE *file = fopen(argv[1], "w");
    for (int is_thread = 0; is_thread < 2; is_thread++)
        for (int at = 0; at < sizeof cases / sizeof *cases; at++)
            fprintf(file, "%s-%d %zu\n", cases[at].name, is_thread, depth(cases[at].calls, is_thread));
    fclose(file);
    MPI_Type_free(&pair);
    return MPI_Finalize();
}
