/* Preloaded into a server: its disk is slow for as long as the file $SLOW_DISK_FLAG exists. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

static void linger(int fd, int ms) {
    struct stat file;
    if (access(getenv("SLOW_DISK_FLAG"), F_OK) == 0 && fstat(fd, &file) == 0 &&
        (S_ISREG(file.st_mode) || S_ISDIR(file.st_mode)))
        usleep(1000 * ms);
}

#define SLOW(ms, type, name, parameters, arguments)                   \
    type name parameters {                                            \
        linger(fd, ms);                                               \
        return ((type(*) parameters)dlsym(RTLD_NEXT, #name))arguments; \
    }

SLOW(450, int, fsync, (int fd), (fd))
SLOW(450, int, fdatasync, (int fd), (fd))
SLOW(50, ssize_t, writev, (int fd, const struct iovec *parts, int count), (fd, parts, count))
SLOW(50, ssize_t, pread64, (int fd, void *to, size_t bytes, off64_t at), (fd, to, bytes, at))
