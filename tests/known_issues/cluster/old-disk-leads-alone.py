"""A home is served, and grows into a cluster. Its server comes back on a copy from before that.

It has no `--join`, and its peers are out of reach. The control gives it `--join`.
"""

import shutil

import kit

DEPENDS_ON_TIMING = True


def check():
    kit.cli("generate ring --ranks 4 --steps 3 --name early").must()
    cluster = kit.Cluster()
    shutil.copytree("home/data", cluster.data(0))
    cluster.form(3)
    cluster.open_trace("later")
    cluster.pause(1, 2)
    cluster.wipe(0)
    shutil.copytree("home/data", cluster.data(0))
    cluster.start(0, join=[1, 2] if kit.CONTROL else [])
    got = cluster.call("GET", "/v1/traces/later", patience=15)
    assert got.status in (200, 404, 503), got
    return got.status != 404, "the confirmed trace, or 503", got


kit.main(check)
