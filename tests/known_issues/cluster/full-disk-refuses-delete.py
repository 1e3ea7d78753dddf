"""`delete` fails on a home whose disk copies on write, and which another program keeps filling.

A preloaded library stands for both: no file of the home can grow or be overwritten, whatever is
freed. The control leaves it out.
"""

import kit

LIBRARY = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/uio.h>

ssize_t writev(int file, const struct iovec *parts, int count) {
    ssize_t (*real)(int, const struct iovec *, int) = dlsym(RTLD_NEXT, "writev");
    struct stat found;
    if (fstat(file, &found) || !S_ISREG(found.st_mode) || !(fcntl(file, F_GETFL) & O_APPEND))
        return real(file, parts, count);
    errno = ENOSPC;
    return -1;
}

ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t offset) {
    errno = ENOSPC;
    return -1;
}
"""


def check() -> tuple[bool, str, object]:
    kit.cli("generate ring --name t --ranks 4 --steps 3").must()
    reply = kit.cli("delete t", {} if kit.CONTROL else kit.preloading(LIBRARY))
    assert reply.status == 200 or b"room" in reply.body, reply
    return reply.status == 200, "that the trace is deleted", reply


kit.main(check)
