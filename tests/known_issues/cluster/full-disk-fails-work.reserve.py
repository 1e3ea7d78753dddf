"""Another program keeps taking every free byte of an embedded home's disk, and `delete` fails.

In the control it fills the disk once.
"""

import os
import threading
from contextlib import suppress

import kit

DEPENDS_ON_TIMING = True


def keep_writing(stop):
    with open("home/log", "ab", buffering=0) as file:
        while not stop.is_set():
            with suppress(OSError):
                file.write(bytes(4096))


def check():
    kit.mount("-t tmpfs -o size=100m none", os.environ["RIPPLECAST_HOME"])
    kit.cli("generate ring --ranks 4 --steps 3 --name t").must()
    kit.fill("home")
    stop = threading.Event()
    kit.AT_END.callback(stop.set)
    if not kit.CONTROL:
        threading.Thread(target=keep_writing, args=[stop]).start()
    kit.until(lambda: kit.cli("traces").status != 200, 30, 0)
    got = kit.cli("delete t")
    assert got.status == 200 or "space" in got.cause, got
    return got.status == 200, "`delete` to work on a full disk", got


kit.main(check, namespaces=True)
