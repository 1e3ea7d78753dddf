"""One machine of six is lost, and another restarts before that is covered.

The lost one then stays needed until it is forgotten. The control restarts it later.
"""

import os
import time

import kit

DEPENDS_ON_TIMING = True


def check():
    cluster = kit.Cluster(6)
    trace = cluster.open_trace("t", 256)
    cluster.upload(trace, {rank: os.urandom(100) for rank in range(256)}).must()
    time.sleep(5)
    assert cluster.healthy()

    def is_covered():
        lost = cluster.member(5)
        return lost and not lost["alive"] and not lost["needed"]

    cluster.wipe(5)
    if kit.CONTROL:
        assert kit.until(is_covered, 60) and cluster.healthy()
    cluster.kill(4)
    cluster.start(4)
    assert cluster.ready(4)
    covered = kit.until(is_covered, 40)
    return covered, "the lost server to be covered", f"needed: {cluster.member(5)['needed']}"


kit.main(check)
