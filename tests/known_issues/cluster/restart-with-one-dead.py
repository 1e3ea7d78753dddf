"""Of three servers one is dead, and a second restarts. The control does not restart it."""

import kit

DEPENDS_ON_TIMING = True


def check():
    cluster = kit.Cluster(3)
    cluster.open_trace("t")
    assert kit.until(lambda: all(cluster.member(i).get("voter") for i in range(3)), 30)
    cluster.kill(2)
    cluster.call("GET", "/v1/traces/t").must()
    if not kit.CONTROL:
        cluster.kill(1)
        cluster.start(1)
    got = cluster.call("GET", "/v1/traces/t", patience=20)
    assert got.status in (200, 503) and cluster.running() == [0, 1], got
    cluster.start(2)
    cluster.call("GET", "/v1/traces/t").must()
    return got.status == 200, "two live servers of three to answer", got


kit.main(check)
