/* Preloaded, it holds a process up once, where that makes the folder "held" or has its main thread sync a
 * rank's file after the job has made "ending". FAULT says how: "starve" leaves it next to no share of its
 * core for HOLD_S, "suspend" stops it and its parent for so long, and "spin" keeps it busy while "job" exists.
 * "burn" keeps it busy until it has had its core for HOLD_S. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <sched.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <time.h>
#include <unistd.h>

#define REAL(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

static int is(const char *fault) { return !strcmp(getenv("FAULT"), fault); }

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec * 1e-9;
}

static void hold(void) {
    static int times;
    if (times++) return;
    int seconds = atoi(getenv("HOLD_S")), own = getpid(), parent = getppid();
    double end = now() + seconds;
    if (is("starve")) {
        cpu_set_t core = {0};
        CPU_SET(sched_getcpu(), &core);
        sched_setaffinity(0, sizeof core, &core);
        int rival = fork();
        if (rival) nice(10);
        while (now() < end) {}
        if (!rival) _exit(0);
    } else if (is("suspend")) {
        if (!fork()) {
            kill(parent, SIGSTOP), kill(own, SIGSTOP);
            sleep(seconds);
            kill(parent, SIGCONT), usleep(200000), kill(own, SIGCONT);
            _exit(0);
        }
        while (now() < end) usleep(10000);
    }
    while (is("burn") && clock() < seconds * CLOCKS_PER_SEC) {}
    while (is("spin") && !access("job", F_OK)) {}
}

int mkdir(const char *path, unsigned mode) {
    if (strstr(path, "/held")) hold();
    return REAL(mkdir)(path, mode);
}

int fdatasync(int file) {
    if (gettid() == getpid() && !access("ending", F_OK)) hold();
    return 0;
}

/* A busy disk is not what is tested. */
int fsync(int file) { return 0; }
