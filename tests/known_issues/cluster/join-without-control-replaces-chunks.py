"""A restore's folder joins without control/ as a member of 0.5.0, and replaces chunks.

That member is one that the recovery of 0.5.0's stored folders leaves out. Removing the file that
names the restore's cluster stands for that release. The control joins under another name.
"""

import shutil
from pathlib import Path

import kit

STORED = Path(__file__).resolve().parents[3] / "crates/cli/tests/data/0.5.0/stored.tar.xz"


def recover(cluster, *servers):
    line = "cluster recover " + ",".join(map(cluster.address, servers))
    assert kit.until(lambda: cluster.cli(line).status == 200, 40)
    assert all(map(cluster.ready, servers))


def check():
    shutil.unpack_archive(STORED)
    own = kit.Cluster(name="own")
    for i in (0, 1):
        shutil.copytree(f"cluster/server-{i}", own.data(i))
        own.start(i, join=[0] if i else [])
    recover(own, 0, 1)
    (left_out,) = [it for it in own.status()["servers"] if it["release"] == "0.5.0"]
    for stored in own.cli("traces").must()["traces"]:
        own.cli(f"delete {stored['trace']}").must()
    trace = own.open_trace("job")
    own.cli("backup b").must()
    own.upload(trace, {0: b"own"}).must()

    trial = kit.Cluster(name="trial")
    trial.start(0, join=[])
    trial.start(1, join=[0])
    trial.cli("cluster init --from b").must()
    # A recovery gives its votes a later term.
    trial.stop(0, 1)
    trial.start(0, join=[])
    recover(trial, 0)
    trial.cli(f"cluster forget {trial.address(1)}").must()
    trial.start(2, join=[0])
    assert trial.ready(2)
    trial.upload(trace, {0: b"trial"}).must()
    trial.stop(0, 2)

    shutil.rmtree(f"{trial.data(0)}/control")
    for name in Path(trial.data(0), "store").glob("of-*"):
        name.unlink()
    name = "another" if kit.CONTROL else left_out["name"]
    trial.start(0, join=[], flags=f"--join {own.address(0)} --name {name}")
    assert trial.ready(0)

    def is_replaced():
        return own.call("GET", f"/v1/uploads/{trace}/chunks/0/0", patience=0).body == b"trial"

    replaced = kit.until(is_replaced, 20 if kit.CONTROL else 120)
    return not replaced, "the acknowledged bytes", "the restore's" if replaced else "those"


kit.main(check)
