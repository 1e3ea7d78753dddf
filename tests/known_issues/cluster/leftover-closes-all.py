"""A cluster is founded anew on two machines, with its old access folder, and gets a trace.

The third machine starts on its old folder, and no server answers. The control leaves it off.
"""

import time

import kit

DEPENDS_ON_TIMING = True


def check():
    kit.cli("access setup --dir access --hosts 127.0.0.1").must()
    cluster = kit.Cluster(3, access="access")
    assert kit.until(lambda: all(cluster.member(i).get("voter") for i in range(3)), 30)
    cluster.open_trace("old")
    cluster.stop(0, 1, 2)
    for i in range(2):
        cluster.wipe(i)
    cluster.form(2)
    cluster.open_trace("new")
    if not kit.CONTROL:
        cluster.start(2)
    time.sleep(15)
    got = [cluster.ask(i, "GET", "/v1/traces/new") for i in range(2)]
    assert all(it.status in (200, 503) for it in got), got
    return any(it.status == 200 for it in got), "some server of the new cluster to answer", got[1]


kit.main(check)
