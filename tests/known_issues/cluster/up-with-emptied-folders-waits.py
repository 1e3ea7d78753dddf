"""With two of three folders emptied, `cluster up` waits 90 s before it says anything."""

import shutil
import subprocess

import kit


def check():
    kit.AT_END.callback(kit.cli, "cluster down --dir c")
    kit.cli("cluster up --dir c --threads 1").must()
    kit.cli("cluster down --dir c").must()
    for i in range(2 - kit.CONTROL):
        shutil.rmtree(f"c/server-{i}")
    expected = "a cluster, or the cure within 40 s"
    try:
        reply = kit.cli("cluster up --dir c", timeout=40)
    except subprocess.TimeoutExpired as waited:
        return b"cluster recover" in (waited.stderr or b""), expected, "a wait"
    return reply.status == 200 or b"cluster recover" in reply.body, expected, reply


DEPENDS_ON_TIMING = True
kit.main(check)
