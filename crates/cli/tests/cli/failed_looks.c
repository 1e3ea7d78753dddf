/* Fails with EIO the FAIL_AT-th look at a path that holds FAIL_PATH, and says so on stderr. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static int fails(const char *path) {
    static int looks;
    if (!path || !strstr(path, getenv("FAIL_PATH"))) return 0;
    if (__atomic_add_fetch(&looks, 1, __ATOMIC_SEQ_CST) != atoi(getenv("FAIL_AT"))) return 0;
    write(2, "injected\n", 9);
    errno = EIO;
    return 1;
}

int statx(int at, const char *path, int flags, unsigned mask, void *out) {
    int (*real)(int, const char *, int, unsigned, void *) = dlsym(RTLD_NEXT, "statx");
    return fails(path) ? -1 : real(at, path, flags, mask, out);
}

int open64(const char *path, int flags, unsigned mode) {
    int (*real)(const char *, int, ...) = dlsym(RTLD_NEXT, "open64");
    return fails(path) ? -1 : real(path, flags, mode);
}

int rename(const char *from, const char *to) {
    int (*real)(const char *, const char *) = dlsym(RTLD_NEXT, "rename");
    return fails(to) ? -1 : real(from, to);
}
