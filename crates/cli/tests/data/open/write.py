"""Stores five servers' folders with an open trace of 0.3.0: `write.py BINARY NAME`.

It needs `tests/known_issues/cluster/kit.py` of release 0.4.0 on PYTHONPATH.
"""

import sys
import time
from pathlib import Path

import kit

HERE = Path(__file__).resolve().parent


def open_trace(cluster):
    chunks = {rank: b"chunk %d" % rank for rank in range(0, 512, 16)}
    cluster.upload(cluster.open_trace("t", 512), chunks).must()
    assert cluster.healthy()


def two_values(cluster):
    trace = cluster.open_trace("t")
    cluster.upload(trace, {0: b"first"}).must()
    assert cluster.healthy()
    urls = cluster.call("GET", f"/v1/uploads/{trace}/holders/0").must()
    away = [i for i in range(5) if f"http://{cluster.address(i)}" in urls[:2]]
    cluster.kill(*away)
    time.sleep(2)
    cluster.upload(trace, {0: b"other"}).must()
    for i in away:
        cluster.start(i)
    assert all(map(cluster.ready, away)) and cluster.healthy()


def refused_value(cluster):
    trace = cluster.open_trace("t")

    def holders():
        urls = cluster.call("GET", f"/v1/uploads/{trace}/holders/0").must()
        return {i for i in range(5) if f"http://{cluster.address(i)}" in urls}

    cluster.upload(trace, {0: b"first"}).must()
    assert cluster.healthy()
    before = holders()
    away = max(before)
    cluster.kill(away)
    (stand_in,) = kit.until(lambda: holders() - before, 30)
    cluster.upload(trace, {1: b"first", 2: bytes(10_000)}).must()
    assert cluster.upload(trace, {0: b"other"}).status == 409
    cluster.start(away)
    assert cluster.ready(away)
    cluster.kill(stand_in)


def write():
    name, cluster = sys.argv[2], kit.Cluster(5)
    time.sleep(10)
    scenes = {"open-trace": open_trace, "two-values": two_values, "refused-value": refused_value}
    scenes[name](cluster)
    cluster.stop(*range(5))
    flags = "--numeric-owner --exclude=reserve* --exclude=in-use*"
    kit.shell(f"tar -cJf {HERE}/{name}.tar.xz {flags} s0 s1 s2 s3 s4")
    return True, "an archive", "that"


kit.main(write)
