/* Four ranks make three healthy steps, and then stand still in the way that ARGV[1] names.
   Each rank writes its process to the file "stuck-RANK" just before it does. */
#include <mpi.h>
#include <pthread.h>
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

#define WORLD MPI_COMM_WORLD
#define IS(name) (strcmp(how, name) == 0)
#define RECV(from, tag) MPI_Recv(&in, 1, MPI_INT, from, tag, WORLD, MPI_STATUS_IGNORE)

static int rank, left, right, in, out;
static char large[1 << 22];

static void about_to_stand(void) {
    char name[20];
    sprintf(name, "stuck-%d", rank);
    FILE *file = fopen(name, "w");
    fprintf(file, "%d", getpid());
    fclose(file);
}

static void stand(void) {
    MPI_Pcontrol(7004, "ice");
    for (;;) pause();
}

static void *halo(void *polls) {
    MPI_Request requests[4];
    int from[2], done[4] = {0};
    MPI_Irecv(from, 1, MPI_INT, left, 1, WORLD, requests);
    MPI_Irecv(from + 1, 1, MPI_INT, right, 2, WORLD, requests + 1);
    MPI_Isend(&out, 1, MPI_INT, right, 1, WORLD, requests + 2);
    MPI_Isend(&out, 1, MPI_INT, left, 2, WORLD, requests + 3);
    if (!polls) MPI_Waitall(4, requests, MPI_STATUSES_IGNORE);
    while (polls && !(done[0] && done[1] && done[2] && done[3])) {
        for (int at = 0; at < 4; at++) MPI_Test(requests + at, done + at, MPI_STATUS_IGNORE);
        usleep(200);
    }
    return 0;
}

/* Polls for the left neighbour's message. In each turn it also makes a call that finds nothing new. */
static void poll_beside(const char *how) {
    MPI_Request send, receive;
    int found;
    MPI_Send_init(&out, 1, MPI_INT, right, 3, WORLD, &send);
    MPI_Recv_init(&in, 1, MPI_INT, left, 3, WORLD, &receive);
    for (int round = 0;; round++) {
        if (rank == 2 && round == 3) stand();
        MPI_Start(&send), MPI_Start(&receive);
        for (int turn = 0, heard = 0; turn < 3 || !heard; turn++, usleep(200)) {
            if (IS("inactive")) MPI_Test(&send, &found, MPI_STATUS_IGNORE);
            if (IS("peeked")) MPI_Request_get_status(send, &found, MPI_STATUS_IGNORE);
            if (IS("waited")) MPI_Wait(&send, MPI_STATUS_IGNORE), MPI_Waitall(0, &send, MPI_STATUSES_IGNORE);
            MPI_Test(&receive, &heard, MPI_STATUS_IGNORE);
        }
        MPI_Wait(&send, MPI_STATUS_IGNORE);
    }
}

/* The same, beside a message that is left for later, or a receive that is cancelled in each turn.
   With "reposted", that receive is the only one. */
static void poll_in_vain(const char *how) {
    MPI_Request send, receive, other;
    MPI_Status status;
    int found, word;
    MPI_Send(&out, 1, MPI_INT, right, 4, WORLD);
    for (int round = 0;; round++) {
        if (rank == 2 && round == 3) stand();
        MPI_Isend(&out, 1, MPI_INT, right, 3, WORLD, &send);
        if (!IS("reposted")) MPI_Irecv(&in, 1, MPI_INT, left, 3, WORLD, &receive);
        for (int heard = 0; !heard; usleep(200)) {
            if (IS("found")) MPI_Iprobe(left, 4, WORLD, &found, MPI_STATUS_IGNORE);
            if (IS("cancelled")) MPI_Irecv(&word, 1, MPI_INT, left, 5, WORLD, &other), MPI_Cancel(&other), MPI_Wait(&other, MPI_STATUS_IGNORE);
            if (IS("reposted")) MPI_Irecv(&in, 1, MPI_INT, left, 3, WORLD, &receive);
            MPI_Test(&receive, &heard, MPI_STATUS_IGNORE);
            if (IS("reposted") && !heard) {
                usleep(200), MPI_Cancel(&receive), MPI_Wait(&receive, &status), MPI_Test_cancelled(&status, &found);
                heard = !found;
            }
        }
        MPI_Wait(&send, MPI_STATUS_IGNORE);
    }
}

static void *listen_for_ever(void *unused) {
    int word;
    MPI_Recv(&word, 1, MPI_INT, MPI_ANY_SOURCE, 99, WORLD, MPI_STATUS_IGNORE);
    return unused;
}

static jmp_buf before_error;
static void jump_back(MPI_Comm *comm, int *code, ...) { longjmp(before_error, 1); }

static void sum(MPI_Comm comm) { MPI_Allreduce(&out, &in, 1, MPI_INT, MPI_SUM, comm); }

/* Without marks. Rank 3 goes on sending, with tag 77 once the others have stood for five beats. */
static void deadlock_beside_monitor(void) {
    MPI_Comm model;
    MPI_Comm_split(WORLD, rank == 3, 0, &model);
    for (int late = 0; rank == 3; late += !access("stuck-0", F_OK) && !access("stuck-1", F_OK) && !access("stuck-2", F_OK)) {
        usleep(200000);
        MPI_Send(&out, 1, MPI_INT, 0, late > 5 ? 77 : 6, WORLD);
        if (late == 6) about_to_stand();
    }
    for (int step = 0;; step++) {
        usleep(20000);
        int found = rank == 0;
        while (found && (MPI_Iprobe(3, 6, WORLD, &found, MPI_STATUS_IGNORE), found)) RECV(3, 6);
        if (step == 60) about_to_stand();
        if (step == 60 && rank < 2) RECV(1 - rank, 9);
        sum(model);
    }
}

int main(int argc, char **argv) {
    const char *how = argv[1];
    int provided;
    MPI_Init_thread(&argc, &argv, IS("threads") ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE, &provided);
    MPI_Comm_rank(WORLD, &rank);
    left = (rank + 3) % 4, right = (rank + 1) % 4;
    if (IS("monitor")) deadlock_beside_monitor();
    if (IS("at_once")) about_to_stand(), RECV(left, 7);
    MPI_Comm pair;
    MPI_Comm_split(WORLD, rank / 2, 0, &pair);
    MPI_Group all, second;
    MPI_Comm_group(WORLD, &all);
    MPI_Group_incl(all, 1, (int[]){2}, &second);
    MPI_Win window;
    void *memory;
    if (IS("epoch")) MPI_Win_allocate(64, 4, MPI_INFO_NULL, WORLD, &memory, &window);
    /* It lives for as long as the test's folder does. */
    if (IS("forks") && rank == 2 && fork() == 0) {
        close(0), close(1), close(2);
        while (access("hangs", F_OK) == 0) usleep(100000);
        _exit(0);
    }
    pthread_t thread;
    if (IS("threads")) pthread_create(&thread, 0, listen_for_ever, 0);
    for (int step = 1; step <= 3; step++) MPI_Pcontrol(7001), usleep(1000), halo(0), sum(pair), sum(WORLD);
    MPI_Pcontrol(7001);
    about_to_stand();
    if (IS("healthy")) {
        for (;;) MPI_Pcontrol(7001), usleep(5000), halo(0), sum(WORLD);
    } else if (IS("requests") || IS("polls")) {
        if (rank == 2) stand();
        for (;;) halo(IS("polls") ? "" : 0);
    } else if (IS("inactive") || IS("peeked") || IS("waited")) {
        poll_beside(how);
    } else if (IS("found") || IS("cancelled") || IS("reposted")) {
        poll_in_vain(how);
    } else if (IS("threads")) {
        if (rank == 2) stand();
        for (;;) pthread_create(&thread, 0, halo, 0), pthread_join(thread, 0);
    } else if (IS("jumps")) {
        MPI_Errhandler handler;
        MPI_Comm_create_errhandler(jump_back, &handler), MPI_Comm_set_errhandler(WORLD, handler);
        if (setjmp(before_error)) for (;;) pause();
        if (rank == 2) MPI_Send(&out, -1, MPI_INT, 0, 1, WORLD);
    } else if (IS("pairs")) {
        if (rank == 2) stand();
        sum(pair);
    } else if (IS("wildcard")) {
        if (rank == 2) stand();
        if (rank != 0) MPI_Send(&out, 1, MPI_INT, 0, 3, WORLD), RECV(0, 4);
        while (rank == 0) RECV(MPI_ANY_SOURCE, MPI_ANY_TAG);
    } else if (IS("file")) {
        MPI_File file;
        MPI_File_open(WORLD, "data", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
        if (rank == 2) stand();
        MPI_File_write_at_all(file, 4 * rank, &out, 1, MPI_INT, MPI_STATUS_IGNORE);
        MPI_File_close(&file);
    } else if (IS("sends")) {
        if (rank < 2) MPI_Send(large, sizeof large, MPI_CHAR, 1 - rank, 5, WORLD);
    } else if (IS("tags")) {
        if (rank == 1) MPI_Send(&out, 1, MPI_INT, 2, 5, WORLD), RECV(2, 5);
        if (rank == 2) RECV(1, 6);
    } else if (IS("mismatch")) {
        if (rank == 2) MPI_Barrier(WORLD);
    } else if (IS("finalize")) {
        if (rank == 2) return MPI_Finalize();
    } else if (IS("freed")) {
        if (rank == 2) return MPI_Comm_free(&pair), MPI_Finalize();
        sum(pair);
    } else if (IS("group") || IS("leaders") || IS("epoch")) {
        MPI_Comm made;
        if (rank == 2) return MPI_Finalize();
        if (IS("group")) MPI_Comm_create_group(WORLD, all, 1, &made);
        if (IS("leaders")) MPI_Intercomm_create(MPI_COMM_SELF, 0, WORLD, rank ^ 1, 9, &made);
        if (IS("epoch")) {
            MPI_Win_start(second, 0, window);
            MPI_Put(&out, 1, MPI_INT, 2, rank, 1, MPI_INT, window);
            MPI_Win_complete(window);
        }
    } else if (IS("many") || IS("any_tag")) {
        static MPI_Request requests[1200];
        static int from[600];
        if (rank == 1) RECV(2, 777);
        for (int at = 0; at < 600; at++) {
            int peer = at < 300 ? left : right, tag = at % 300;
            MPI_Irecv(from + at, 1, MPI_INT, peer, IS("many") ? tag : MPI_ANY_TAG, WORLD, requests + 599 - at);
            MPI_Isend(&out, 1, MPI_INT, peer, tag, WORLD, requests + 600 + at);
        }
        MPI_Waitall(1200, requests, MPI_STATUSES_IGNORE);
    } else if (IS("stopped")) {
        if (rank == 2) raise(SIGSTOP);
    } else if (IS("dies") || IS("forks")) {
        if (rank == 2) raise(SIGKILL);
    }
    sum(WORLD);
    stand();
}
