"""One server of five gets a slow disk, and the first `--place` waits while it reads its windows.

A preloaded library makes each read take 200 ms while the file `slow` exists. The control has none.
"""

import time
from pathlib import Path

import kit

DEPENDS_ON_TIMING = True
PLACEMENTS = "--place per-node=10", "--place per-node=11"
LIBRARY = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <unistd.h>

ssize_t pread64(int file, void *bytes, size_t count, off64_t offset) {
    ssize_t (*real)(int, void *, size_t, off64_t) = dlsym(RTLD_NEXT, "pread64");
    if (access("slow", F_OK) == 0) usleep(200000);
    return real(file, bytes, count, offset);
}
"""


def check():
    cluster = kit.Cluster(5)
    slow = (cluster.leader() + 1) % 5
    cluster.stop(slow)
    cluster.env = kit.preloading(LIBRARY)
    cluster.start(slow)
    assert cluster.ready(slow) and cluster.healthy()
    cluster.cli("generate ocean --ranks 2048 --steps 150 --name t").must()
    # For the tiles' second copies.
    time.sleep(10)
    if not kit.CONTROL:
        Path("slow").touch()

    def seconds_to_run(flags):
        begun = time.monotonic()
        cluster.cli(f"run t {flags}", on=[i for i in range(5) if i != slow]).must()
        return time.monotonic() - begun

    jitter, first, second = map(seconds_to_run, ("--jitter share=2%", *PLACEMENTS))
    got = f"{first:.1f} s, against {second:.1f} s for the second and {jitter:.1f} s for jitter"
    return first < second + 8, "a first placement that takes a few seconds", got


kit.main(check)
