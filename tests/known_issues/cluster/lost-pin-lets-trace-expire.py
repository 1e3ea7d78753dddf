"""All voters move in turn to other hosts, take a pin, and go back to their old hosts and folders.

A private /dev/shm stands for another host. In the control the old ones have rebooted meanwhile.
"""

import os
from pathlib import Path

import kit

DEPENDS_ON_TIMING = True
LIFE_S = 25


def check():
    kit.mount("-t tmpfs none", "/dev/shm")
    cluster = kit.Cluster(3)
    cluster.cli("generate ring --name t --ranks 4 --steps 3").must()
    assert cluster.healthy()
    cluster.cli(f"retention --events {LIFE_S}s").must()
    binary, elsewhere = kit.BINARY, Path("elsewhere").absolute()
    moved = f'mount -t tmpfs none /dev/shm; exec {binary} "$@"'
    elsewhere.write_text(f"#!/bin/sh\nexec unshare -m sh -ec '{moved}' sh \"$@\"\n")
    elsewhere.chmod(0o755)
    for i in range(3):
        cluster.kill(i)
        os.rename(cluster.data(i), f"old{i}")
        kit.shell(f"cp -a old{i} {cluster.data(i)}")
        kit.BINARY = elsewhere
        cluster.start(i)
        kit.BINARY = binary
        assert cluster.ready(i) and kit.until(lambda: cluster.status().get("healthy"), 40)
    cluster.cli("pin t").must()
    assert cluster.state("t") == "ready", "the trace expired before its pin"
    cluster.kill(0, 1, 2)
    if kit.CONTROL:
        kit.mount("-t tmpfs none", "/dev/shm")
    for i in range(3):
        os.rename(cluster.data(i), f"new{i}")
        os.rename(f"old{i}", cluster.data(i))
    cluster.start_all()
    has_expired = kit.until(lambda: cluster.state("t") == "expired", LIFE_S + 10, pause=0.5)
    return not has_expired, "that the events stay", f"a trace that is {cluster.state('t')}"


kit.main(check, namespaces=True)
