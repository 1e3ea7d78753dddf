// Preloaded, it meddles with call number MEDDLE_AT on the files under MEDDLE_UNDER, and makes the
// file `met` then. MEDDLE_WITH is the error to give, or 0 to kill the process, or -1 to wait until
// `met` is removed. A wait counts only the calls that list or change names. With MEDDLE_TELLS, it prints
// each change of a name and each sync.
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <limits.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static int fails(const char *path, int is_of_names) {
    static int calls;
    const char *under = getenv("MEDDLE_UNDER");
    int with = atoi(getenv("MEDDLE_WITH"));
    if (!path || strncmp(path, under, strlen(under)) || (with < 0 && !is_of_names)) return 0;
    if (__sync_add_and_fetch(&calls, 1) != atoi(getenv("MEDDLE_AT"))) return 0;
    if (symlink(".", "met") || with == 0) raise(SIGKILL);
    while (with < 0 && access("met", F_OK) == 0) usleep(2000);
    if (with > 0) errno = with;
    return with > 0;
}

static const char *path_of(int file) {
    static __thread char path[PATH_MAX];
    char link[32];
    int earlier = errno;
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    ssize_t size = readlink(link, path, sizeof path - 1);
    path[size < 0 ? 0 : size] = 0;
    errno = earlier;
    return path;
}

static int fails_on(int file) { return fails(path_of(file), 0); }

static int tell(const char *what, const char *path, int result) {
    if (result == 0 && getenv("MEDDLE_TELLS")) fprintf(stderr, "%s %s\n", what, path);
    return result;
}

#define NEXT(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

int open64(const char *path, int flags, int mode) { return fails(path, 0) ? -1 : NEXT(open64)(path, flags, mode); }
int mkdir(const char *path, mode_t mode) { return fails(path, 0) ? -1 : tell("changed", path, NEXT(mkdir)(path, mode)); }
int rename(const char *from, const char *to) { return fails(to, 1) ? -1 : tell("changed", to, NEXT(rename)(from, to)); }
int unlink(const char *path) { return fails(path, 1) ? -1 : tell("changed", path, NEXT(unlink)(path)); }
int fsync(int file) { return fails_on(file) ? -1 : tell("synced", path_of(file), NEXT(fsync)(file)); }
DIR *opendir(const char *path) { return fails(path, 1) ? NULL : NEXT(opendir)(path); }
struct dirent64 *readdir64(DIR *folder) { return fails_on(dirfd(folder)) ? NULL : NEXT(readdir64)(folder); }
ssize_t read(int file, void *into, size_t size) { return fails_on(file) ? -1 : NEXT(read)(file, into, size); }
ssize_t write(int file, const void *from, size_t size) { return fails_on(file) ? -1 : NEXT(write)(file, from, size); }

int statx(int folder, const char *path, int flags, unsigned mask, void *into) {
    return (folder < 0 ? fails(path, 0) : fails_on(folder)) ? -1 : NEXT(statx)(folder, path, flags, mask, into);
}
