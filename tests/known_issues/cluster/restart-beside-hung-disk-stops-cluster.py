"""A plain restart beside a hung disk stops the cluster for good, though two servers are sound.

Of three servers, a follower's fsync never returns. 12 s later the leader restarts. The
control kills the first instead.
"""

import os
import time
from pathlib import Path

import kit

HUNG_SYNC = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <unistd.h>
#define HANG(call) int call(int fd) { \\
  while (!access(getenv("HUNG"), F_OK)) usleep(100000); \\
  return ((int (*)(int))dlsym(RTLD_NEXT, #call))(fd); }
HANG(fsync) HANG(fdatasync)
"""


def check() -> tuple[bool, str, object]:
    kit.shell("cc -shared -fPIC -xc - -o hung.so -ldl", HUNG_SYNC)
    c = kit.Cluster()
    for i in range(3):
        c.env = {"LD_PRELOAD": os.path.abspath("hung.so"), "HUNG": os.path.abspath(f"hung{i}")}
        c.start(i, join=[0] if i else [])
    c.env = {}
    c.cli("cluster init", on=range(3)).must()
    c.cli("generate ring --name ring --ranks 4 --steps 8").must()
    assert c.healthy()
    leader = next(i for i in range(3) if c.member(i)["id"] == c.status()["leader"])
    hung = (leader + 1) % 3
    if kit.CONTROL:
        c.kill(hung)
    else:
        Path(f"hung{hung}").touch()
    c.call("POST", "/v1/tokens", {"user": "ana"}, on=[leader]).must()
    time.sleep(12)
    c.call("POST", "/v1/tokens", {"user": "bo"}, on=[leader]).must()
    c.stop(leader)
    c.start(leader)
    change = c.call("POST", "/v1/tokens", {"user": "cy"}, patience=20, on=[leader])
    assert change.status in (200, 503), change
    return change.status == 200, "a change", change


kit.main(check)
