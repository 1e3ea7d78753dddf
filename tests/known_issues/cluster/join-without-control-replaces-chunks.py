"""A restore's folder from 0.5.0 joins the original without control/, and replaces its chunks.

Removing the file that names its cluster stands for that release. The control leaves it there.
"""

import shutil
from pathlib import Path

import kit


def check():
    own = kit.Cluster(2, name="own")
    trace = own.open_trace("job")
    own.cli("backup b").must()
    own.upload(trace, {0: b"own"}).must()
    trial = kit.Cluster(name="trial")
    trial.start(0, join=[])
    trial.start(1, join=[0])
    trial.cli("cluster init --from b").must()
    trial.upload(trace, {0: b"trial"}).must()
    trial.stop(0, 1)

    shutil.rmtree(f"{trial.data(0)}/control")
    for name in [] if kit.CONTROL else Path(trial.data(0), "store").glob("of-*"):
        name.unlink()
    trial.start(0, join=[], flags=f"--join {own.address(0)}")
    assert trial.ready(0) and kit.until(lambda: own.status().get("healthy"), 60)
    read = own.call("GET", f"/v1/uploads/{trace}/chunks/0/0")
    assert read.status == 200, read
    return read.body == b"own", "the acknowledged bytes", read


kit.main(check)
