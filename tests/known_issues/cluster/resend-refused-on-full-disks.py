"""After a restart, two of three disks have no free byte. An acknowledged chunk is sent again.

It is refused. The control leaves 1 MiB, which is too little for a new chunk.
"""

import time

import kit

DEPENDS_ON_TIMING = True


def check():
    for i in range(3):
        kit.mount("-t tmpfs -o size=100m none", f"s{i}")
    cluster = kit.Cluster(3)
    trace = cluster.open_trace("open")
    cluster.upload(trace, {0: b"chunk"}).must()
    cluster.stop(0, 1, 2)
    cluster.start_all()
    assert cluster.healthy()
    time.sleep(2)
    for i in (1, 2):
        kit.fill(f"s{i}", leave=1 << 20 if kit.CONTROL else 0)
    got = cluster.upload(trace, {0: b"chunk"})
    assert got.status in (200, 429, 503), got
    return got.status == 200, "an acknowledged chunk to be taken again", got


kit.main(check, namespaces=True)
