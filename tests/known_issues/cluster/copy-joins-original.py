"""A server is paused, and a clone of its whole disk is started on another machine.

The clone takes its place. The control copies the files, and not the device.
"""

import shutil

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
    if kit.CONTROL:
        shutil.copytree(cluster.data(TWIN), cluster.data(CLONE))
    else:
        kit.shell(f"sync -f {cluster.disk(TWIN)}")
        kit.shell("cp --sparse=always twin.img clone.img")
        kit.mount("-o loop clone.img", cluster.disk(CLONE))
    cluster.start(CLONE, join=[0, 1])
    kit.until(lambda: cluster.member(CLONE) or CLONE not in cluster.running(), 40)
    is_let_in = cluster.member(CLONE) and not cluster.member(TWIN)
    got = "the clone listed in its twin's place" if is_let_in else "that"
    return not is_let_in, "the paused server to keep its place", got


kit.main(check, namespaces=True)
