"""An import that 0.2.0 began is given again with an upload token. The control has the admin's."""

import shutil

import kit

DEPENDS_ON_TIMING = True


def check():
    kit.unpack("changed")
    cluster = kit.Cluster()
    shutil.copytree("home/data", cluster.data(0))
    cluster.form(2)
    env = cluster.client()
    if not kit.CONTROL:
        env["RIPPLECAST_TOKEN"] = cluster.cli("access token --upload begun").must()["token"]
    got = kit.cli("import irregular.csv --name begun", env)
    assert got.status == 200 or "other data" in got.cause, got
    return got.status == 200, "the import to be finished", got


kit.main(check)
