"""After an upgrade on full disks, each question by a trace's name waits for a rebuild to fail.

The control leaves room.
"""

import shutil
import time

import kit

DEPENDS_ON_TIMING = True


def check():
    kit.unpack("0.3.0")
    for i in range(3):
        kit.mount("-t tmpfs -o size=100m none", f"s{i}")
        shutil.copytree(f"cluster/server-{i}", f"s{i}/data")
        if not kit.CONTROL:
            kit.fill(f"s{i}", leave=1 << 20)
    cluster = kit.Cluster()
    for i in range(3):
        cluster.address(i)
    cluster.start_all()
    for _ in range(2):
        began = time.monotonic()
        cluster.ask(0, "GET", "/v1/runs/cg/steps", timeout=80).must()
        took = time.monotonic() - began
    return took < 10, "stored steps at once, at least when asked again", f"them after {took:.0f} s"


kit.main(check, namespaces=True)
