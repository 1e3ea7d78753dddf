"""One server of three is off for one upload. A second loses `store/`. The third stays up, and has
every chunk. Repair makes all copies, but `under_replicated` stays 1 and status gives no cause.

The control uploads before the first is stopped. `--twice` loses `store/` while all is healthy, and
then only restarts servers.
"""

import os
import shutil
import sys

import kit

DEPENDS_ON_TIMING = True


def check():
    cluster = kit.Cluster(3)
    trace = cluster.open_trace("open", 256)
    is_early = "--twice" in sys.argv
    for rank in range(0, 256, 16):
        cluster.upload(trace, {rank: os.urandom(6 << 20 if is_early else 9)}).must()
    if kit.CONTROL:
        cluster.upload(trace, {1: b"second"}).must()
    assert cluster.healthy()

    def restart(loses_store):
        cluster.stop(0)
        if loses_store:
            shutil.rmtree(f"{cluster.data(0)}/store")
        cluster.start(0)

    if is_early:
        restart(True)
        assert cluster.ready(0)
    cluster.stop(1)
    if not kit.CONTROL:
        cluster.upload(trace, {1: b"second"}).must()
    restart(not is_early)
    cluster.start(1)
    assert cluster.ready(0) and cluster.ready(1)
    healed = cluster.healthy(40)
    problems = cluster.call("GET", "/v1/cluster").must()["problems"]
    read = cluster.call("GET", f"/v1/uploads/{trace}/chunks/1/0", patience=2)
    return healed and read.status == 200, "a healthy cluster", f"{problems}; the read: {read}"


kit.main(check)
