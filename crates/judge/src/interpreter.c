/* Runs a generated program under a real MPI: interpreter LISTING. real.rs writes the listing.
 *
 * A message is four numbers: the peer's world rank, the tag, the communicator and the bytes.
 * It prints "stall_ns N" for the start of each stall, counted from the end of MPI_Init,
 * "elapsed_ns N" for the longest time that any rank took, and "longest_call NS STEP RANK" for each
 * rank's longest call in a step. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

enum { MOST = 1024, BUFFER = 16 << 20, ATTACHED = 512 << 20 };
/* In the order of program.rs. */
enum { STANDARD, SYNCHRONOUS, BUFFERED };
enum { BARRIER, BCAST, REDUCE, ALLREDUCE, GATHER, SCATTER, ALLGATHER, ALLTOALL, SCAN, FENCE, WRITE_ALL };

typedef struct { char word[16], region[32]; int count; long *n; } Line;
typedef struct { MPI_Comm comm; MPI_Win window; MPI_File file; int size, fences, writes; long *members; } Comm;

static Comm comms[MOST];
static MPI_Request requests[MOST];
static MPI_Message probed;
static MPI_Status last;
static char *out, *in[MOST + 1], *attached, made[MOST];
static int rank, marks, visit;
static long slow_percent, initialised_ns;
static Line stall;

static long now_ns(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000000000L + time.tv_nsec;
}

static void spin(long ns) {
    for (long end = now_ns() + ns; now_ns() < end;) {}
}

static void pause_between_polls(long *ns, long longest_ns) {
    if (*ns >= 100000) nanosleep(&(struct timespec){0, *ns}, NULL);
    else if (*ns) spin(*ns);
    *ns = 2 * *ns < longest_ns ? 2 * *ns : longest_ns;
}

static int place(Comm *comm, long world_rank) {
    for (int i = 0; i < comm->size; i++)
        if (comm->members[i] == world_rank) return i;
    return -1;
}

static int peer(long *m) {
    return m[0] == -1 ? MPI_ANY_SOURCE : m[0] == -2 ? last.MPI_SOURCE : place(&comms[m[2]], m[0]);
}

/* Each request receives into its own buffer, and blocking calls into that of -1. */
static char *room(long request) {
    return in[request + 1] ? in[request + 1] : (in[request + 1] = calloc(BUFFER, 1));
}

#define WHO(m) peer(m), (m)[1] < 0 ? MPI_ANY_TAG : (m)[1]
#define TO(m) out, (m)[3], MPI_BYTE, WHO(m), comms[(m)[2]].comm
#define FROM(m, request) room(request), (m)[3], MPI_BYTE, WHO(m), comms[(m)[2]].comm
#define EITHER(blocking, nonblocking, ...) \
    (n[4] < 0 ? MPI_##blocking(__VA_ARGS__) : MPI_##nonblocking(__VA_ARGS__, &requests[n[4]]))
#define IS(text) (!strcmp(line->word, text))

static void collective(long *n) {
    Comm *c = &comms[n[2]];
    int root = place(c, n[0]), size = n[3];
    char *to = room(n[4]);
    switch (n[1]) {
    case BARRIER: EITHER(Barrier, Ibarrier, c->comm); break;
    case BCAST: EITHER(Bcast, Ibcast, to, size, MPI_BYTE, root, c->comm); break;
    case REDUCE: EITHER(Reduce, Ireduce, out, to, size, MPI_BYTE, MPI_BOR, root, c->comm); break;
    case ALLREDUCE: EITHER(Allreduce, Iallreduce, out, to, size, MPI_BYTE, MPI_BOR, c->comm); break;
    case GATHER: EITHER(Gather, Igather, out, size, MPI_BYTE, to, size, MPI_BYTE, root, c->comm); break;
    case SCATTER: EITHER(Scatter, Iscatter, out, size, MPI_BYTE, to, size, MPI_BYTE, root, c->comm); break;
    case ALLGATHER: EITHER(Allgather, Iallgather, out, size, MPI_BYTE, to, size, MPI_BYTE, c->comm); break;
    case ALLTOALL: EITHER(Alltoall, Ialltoall, out, size, MPI_BYTE, to, size, MPI_BYTE, c->comm); break;
    case SCAN: EITHER(Scan, Iscan, out, to, size, MPI_BYTE, MPI_BOR, c->comm); break;
    case FENCE: MPI_Win_fence(0, c->window); break;
    case WRITE_ALL: MPI_File_write_at_all(c->file, rank * size, out, size, MPI_BYTE, MPI_STATUS_IGNORE);
    }
}

static void alltoallv(long *n, int messages) {
    int counts[2][MOST] = {{0}}, offsets[2][MOST] = {{0}}, used[2] = {0};
    for (int i = 0; i < messages; i++) {
        long *m = n + 2 + 4 * i;
        int way = i >= n[1];
        counts[way][peer(m)] = m[3], offsets[way][peer(m)] = used[way], used[way] += m[3];
    }
    MPI_Alltoallv(out, counts[0], offsets[0], MPI_BYTE, room(-1), counts[1], offsets[1], MPI_BYTE, comms[n[0]].comm);
}

static void start(long *n, int messages) {
    for (int i = 0; i < messages && !made[n[0]]; i++) {
        long *m = n + 2 + 4 * i;
        if (i < n[1]) MPI_Send_init(TO(m), &requests[n[0] + i]);
        else MPI_Recv_init(FROM(m, n[0] + i), &requests[n[0] + i]);
    }
    made[n[0]] = 1;
    MPI_Startall(messages, &requests[n[0]]);
}

static void compute(Line *line) {
    long ns = line->n[0] * (100 + slow_percent) / 100;
    if (!strcmp(line->region, stall.region)) {
        for (int i = 1; i < stall.count; i++) {
            if (stall.n[i] != visit) continue;
            printf("stall_ns %ld\n", now_ns() - initialised_ns);
            ns += stall.n[0];
        }
        visit++;
    }
    spin(ns);
}

/* The requests of one call have consecutive numbers. */
static void call(Line *line) {
    static MPI_Status statuses[MOST];
    long *n = line->n, pause_ns;
    int count = line->count, done, size;
    if (IS("compute")) compute(line);
    else if (IS("send") && n[5] == STANDARD) EITHER(Send, Isend, TO(n));
    else if (IS("send") && n[5] == SYNCHRONOUS) EITHER(Ssend, Issend, TO(n));
    else if (IS("send")) EITHER(Bsend, Ibsend, TO(n));
    else if (IS("recv") && n[4] < 0) MPI_Recv(FROM(n, -1), &last);
    else if (IS("recv")) MPI_Irecv(FROM(n, n[4]), &requests[n[4]]);
    else if (IS("sendrecv")) MPI_Sendrecv(out, n[3], MPI_BYTE, WHO(n), FROM(n + 4, -1), MPI_STATUS_IGNORE);
    else if (IS("start")) start(n, count / 4);
    else if (IS("alltoallv")) alltoallv(n, count / 4);
    else if (IS("waitall") && count) MPI_Waitall(count, &requests[n[0]], statuses);
    else if (IS("waitany"))
        for (int i = 0; i < count; i++) MPI_Waitany(count, &requests[n[0]], &done, MPI_STATUS_IGNORE);
    else if (IS("testall") && count > 2)
        for (pause_ns = n[0]; MPI_Testall(count - 2, &requests[n[2]], &done, statuses), !done;)
            pause_between_polls(&pause_ns, n[1]);
    else if (IS("probe")) MPI_Probe(WHO(n), comms[n[2]].comm, MPI_STATUS_IGNORE);
    else if (IS("iprobe"))
        for (pause_ns = n[4]; MPI_Iprobe(WHO(n), comms[n[2]].comm, &done, MPI_STATUS_IGNORE), !done;)
            pause_between_polls(&pause_ns, n[5]);
    else if (IS("mprobe")) MPI_Mprobe(WHO(n), comms[n[2]].comm, &probed, MPI_STATUS_IGNORE);
    else if (IS("mrecv")) MPI_Mrecv(room(-1), BUFFER, MPI_BYTE, &probed, MPI_STATUS_IGNORE);
    else if (IS("cancel")) MPI_Cancel(&requests[n[0]]), MPI_Wait(&requests[n[0]], MPI_STATUS_IGNORE);
    else if (IS("detach")) MPI_Buffer_detach(&attached, &size), MPI_Buffer_attach(attached, size);
    else if (IS("collective")) collective(n);
}

/* n[0] is the size of an inter-communicator's first group, or 0. Its members follow. */
static void make_communicator(int number, Line *line) {
    Comm *c = &comms[number];
    c->size = line->count - 1, c->members = line->n + 1, c->comm = MPI_COMM_WORLD;
    if (number == 0) return;
    int own = place(c, rank), first = line->n[0], second = first && own >= first;
    MPI_Comm_split(MPI_COMM_WORLD, own < 0 ? MPI_UNDEFINED : second, own, &c->comm);
    if (first && own >= 0) MPI_Intercomm_create(c->comm, 0, MPI_COMM_WORLD, c->members[second ? 0 : first], 9999, &c->comm);
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    initialised_ns = now_ns();
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    FILE *listing = fopen(argv[1], "r");
    if (!listing) MPI_Abort(MPI_COMM_WORLD, 2);
    Line *code = NULL, read, *line = &read;
    int length = 0, communicators = 0, any_fence = 0, owner;
    while (fscanf(listing, "%d %15s %31s %d", &owner, read.word, read.region, &read.count) == 4) {
        read.n = calloc(read.count + 1, sizeof(long));
        for (int i = 0; i < read.count; i++)
            if (fscanf(listing, "%ld", &read.n[i]) != 1) MPI_Abort(MPI_COMM_WORLD, 2);
        any_fence |= IS("collective") && read.n[1] == FENCE;
        if (owner != -1 && owner != rank) continue;
        if (IS("collective")) comms[read.n[2]].fences |= read.n[1] == FENCE, comms[read.n[2]].writes |= read.n[1] == WRITE_ALL;
        if (IS("marks")) marks = read.n[0];
        else if (IS("comm")) make_communicator(communicators++, line);
        else if (IS("stall")) stall = read;
        else if (IS("slow")) slow_percent = read.n[0];
        else code = realloc(code, ++length * sizeof read), code[length - 1] = read;
    }
    out = calloc(BUFFER, 1);
    MPI_Buffer_attach(attached = malloc(ATTACHED), ATTACHED);
    for (Comm *c = comms; c < comms + communicators; c++) {
        char name[4096], *base;
        snprintf(name, sizeof name, "%s.%d", argv[1], (int)(c - comms));
        int mode = MPI_MODE_CREATE | MPI_MODE_WRONLY | MPI_MODE_DELETE_ON_CLOSE;
        if (c->fences) MPI_Win_allocate(64, 1, MPI_INFO_NULL, c->comm, &base, &c->window);
        if (c->writes) MPI_File_open(c->comm, name, mode, MPI_INFO_NULL, &c->file);
        /* Open MPI 4 mixes up the files of windows that disjoint communicators make at once. */
        if (any_fence) MPI_Barrier(MPI_COMM_WORLD);
    }
    MPI_Barrier(MPI_COMM_WORLD);

    long began_ns = now_ns(), longest_ns, step = -1, call_ns = 0, call_step = -1;
    const char *open = NULL;
    for (line = code; line < code + length; line++) {
        int control = IS("step") || IS("skip") || IS("back");
        if (marks && open && (control || strcmp(open, line->region))) MPI_Pcontrol(7005), open = NULL;
        if (marks && !open && !control) MPI_Pcontrol(7004, open = line->region);
        if (IS("step")) step = line->n[0];
        long start_ns = now_ns();
        if (IS("step") && marks) line->n[0] < 0 ? MPI_Pcontrol(7003) : MPI_Pcontrol(7002, (int)line->n[0]);
        else if (IS("skip")) line += last.MPI_TAG == line->n[0] ? line->n[1] : 0;
        else if (IS("back")) line -= line->n[0] + 1;
        else call(line);
        if (!control && !IS("compute") && step >= 0 && now_ns() - start_ns > call_ns)
            call_ns = now_ns() - start_ns, call_step = step;
    }
    long own_ns = now_ns() - began_ns;
    if (open) MPI_Pcontrol(7005);

    MPI_Reduce(&own_ns, &longest_ns, 1, MPI_LONG, MPI_MAX, 0, MPI_COMM_WORLD);
    printf("longest_call %ld %ld %d\n", call_ns, call_step, rank), fflush(stdout);
    if (rank == 0) printf("elapsed_ns %ld\n", longest_ns);
    for (Comm *c = comms; c < comms + communicators; c++) {
        if (c->fences) MPI_Win_free(&c->window);
        if (c->writes) MPI_File_close(&c->file);
    }
    MPI_Finalize();
}
