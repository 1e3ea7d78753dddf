/* Preloaded, it gives the spool's file system the fault that FAULT names: "locks" has none, "hang"
 * never makes a folder, "slow" takes 0.1 s for a large write, "held" writes nothing while
 * the file "is-held" exists, and "stat" cannot examine a folder job-2. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define REAL(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

static int is(const char *fault) { return !strcmp(getenv("FAULT"), fault); }

int flock(int file, int how) { return is("locks") ? (errno = ENOSYS, -1) : REAL(flock)(file, how); }

int mkdir(const char *path, unsigned mode) {
    while (is("hang") && strstr(path, "frozen") && !access("is-frozen", F_OK)) usleep(100000);
    return is("hang") && strstr(path, "frozen") ? (errno = EIO, -1) : REAL(mkdir)(path, mode);
}

ssize_t write(int file, const void *bytes, size_t count) {
    while (is("held") && !access("is-held", F_OK)) usleep(10000);
    if (is("slow") && count > 1000) usleep(100000);
    return REAL(write)(file, bytes, count);
}

int statx(int folder, const char *path, int flags, unsigned mask, void *out) {
    if (is("stat") && path && strstr(path, "/job-2")) return errno = EIO, -1;
    return REAL(statx)(folder, path, flags, mask, out);
}
