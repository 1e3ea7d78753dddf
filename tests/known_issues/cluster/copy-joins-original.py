"""A server is paused, and a clone of its whole disk is started on another machine.

A loop device's serial is its file's name, and the clone gets the same. It takes its twin's place.
The control gives it another.
"""

import os

import kit

DEPENDS_ON_TIMING = True
TWIN, CLONE = 2, 3


def check():
    cluster = kit.Cluster()
    kit.shell("mkfs.ext4 -q twin.img 200M")
    kit.mount("-o loop twin.img", cluster.disk(TWIN))
    kit.AT_END.callback(lambda: cluster.kill(*cluster.processes))
    cluster.form(3)
    cluster.open_trace("t")
    cluster.pause(TWIN)
    kit.shell(f"sync -f {cluster.disk(TWIN)}")
    os.rename("twin.img", "paused.img")
    clone = "clone.img" if kit.CONTROL else "twin.img"
    kit.shell(f"cp --sparse=always paused.img {clone}")
    kit.mount(f"-o loop {clone}", cluster.disk(CLONE))
    cluster.start(CLONE, join=[0, 1])
    kit.until(lambda: cluster.member(CLONE) or CLONE not in cluster.running(), 40)
    is_let_in = cluster.member(CLONE) and not cluster.member(TWIN)
    got = "the clone listed in its twin's place" if is_let_in else "that"
    return not is_let_in, "the paused server to keep its place", got


kit.main(check, namespaces=True)
