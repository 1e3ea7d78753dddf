"""One disk takes writes, and fails every read of a pack. Its copies are made nowhere else.

The control also kills that server.
"""

import os
import time
from pathlib import Path

import kit

DEPENDS_ON_TIMING = True
FAILING_READS = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
ssize_t pread64(int fd, void *to, size_t size, off64_t at) {
    char link[64], path[4096] = {0};
    sprintf(link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, 4095) > 0 && strstr(path, "/s5/data/store/") && !access("fault", F_OK))
        return errno = EIO, -1;
    ssize_t (*real)(int, void *, size_t, off64_t) = dlsym(RTLD_NEXT, "pread64");
    return real(fd, to, size, at);
}
"""


def check():
    kit.shell("cc -shared -fPIC -xc - -o reads.so -ldl", FAILING_READS)
    cluster = kit.Cluster()
    cluster.env["LD_PRELOAD"] = os.path.abspath("reads.so")
    cluster.form(6)
    chunks = {rank: os.urandom(100) for rank in range(0, 1024, 16)}
    trace = cluster.open_trace("t", 1024)
    cluster.upload(trace, chunks).must()
    time.sleep(4)
    assert cluster.healthy()
    Path("fault").touch()
    for rank in chunks:
        cluster.call("GET", f"/v1/uploads/{trace}/chunks/{rank}/0", on=[5]).must()
    if kit.CONTROL:
        cluster.kill(5)

    def scarce():
        folders = [Path(cluster.data(i), "store/packs") for i in range(5)]
        disks = [b"".join(pack.read_bytes() for pack in it.iterdir()) for it in folders]
        return sum(sum(chunk in disk for disk in disks) < 3 for chunk in chunks.values())

    held = kit.until(lambda: not scarce(), 60, 1)
    return held, "three copies on the sound disks", f"{scarce()} of 64 chunks with fewer"


kit.main(check)
