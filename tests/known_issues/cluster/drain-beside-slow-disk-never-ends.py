"""A drained server keeps its vote for as long as clients make changes beside a slow disk.

Of three servers, one follower takes 1 s for each fsync, and the other is drained. The control
leaves the changes out.
"""

import os
import threading
import time
from itertools import pairwise
from pathlib import Path

import kit

DEPENDS_ON_TIMING = True
SLOW_SYNC = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <unistd.h>
#define SLOW(call) int call(int fd) { \\
  if (!access(getenv("SLOW"), F_OK)) sleep(1); \\
  return ((int (*)(int))dlsym(RTLD_NEXT, #call))(fd); }
SLOW(fsync) SLOW(fdatasync)
"""


def check() -> tuple[bool, str, object]:
    kit.shell("cc -shared -fPIC -xc - -o slow.so -ldl", SLOW_SYNC)
    c = kit.Cluster()
    for i in range(3):
        c.env = {"LD_PRELOAD": os.path.abspath("slow.so"), "SLOW": os.path.abspath(f"slow{i}")}
        c.start(i, join=[0] if i else [])
    c.env = {}
    c.cli("cluster init", on=range(3)).must()
    assert c.healthy()
    leader = next(i for i in range(3) if c.member(i)["id"] == c.status()["leader"])
    slow, drained = (leader + 1) % 3, (leader + 2) % 3
    Path(f"slow{slow}").touch()

    done = []

    def make_changes() -> None:
        while not kit.CONTROL:
            if c.ask(leader, "POST", "/v1/tokens", {"user": "ana"}).status == 200:
                done.append(time.monotonic())
            time.sleep(0.003)

    threading.Thread(target=make_changes, daemon=True).start()
    time.sleep(4)
    c.call("POST", f"/v1/servers/{c.address(drained)}/drain", on=[leader]).must()
    begun = time.monotonic()
    has_ended = kit.until(lambda: drained not in c.running(), 40)
    pause = max((b - a for a, b in pairwise([*done, time.monotonic()])), default=0)
    print(f"{len(done)} changes, with a longest pause of {pause:.1f} s")
    if has_ended:
        return True, "that the drain ends", f"that, after {time.monotonic() - begun:.0f} s"
    got = f"voter {c.member(drained)['voter']}, problems {c.status()['problems']}"
    return False, "that the drain ends", got


kit.main(check)
