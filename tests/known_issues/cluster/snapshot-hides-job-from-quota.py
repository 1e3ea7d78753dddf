"""An early snapshot keeps all of a deleted job's chunks, and the quota counts only its own."""

import os
import subprocess
import time
from pathlib import Path

import kit

DEPENDS_ON_TIMING = True


def check():
    cluster = kit.Cluster(2)
    words = ["generate", "ocean", "--name", "j", "--ranks", "16", "--steps", "400", "--pace"]
    job = subprocess.Popen([kit.BINARY, *words], env=os.environ | cluster.client())
    kit.AT_END.callback(job.kill)
    assert kit.until(lambda: cluster.cli("snapshot j --name early").status == 200, 60, 0.5)
    job.kill()
    trace = cluster.cli("traces j").must()["id"]
    for number in range(100, 130):
        batch = b"RCU1C" + kit.struct.pack("<III", 0, number, 10**6) + os.urandom(10**6)
        cluster.call("POST", f"/v1/uploads/{trace}/chunks", batch).must()
    cluster.cli("delete j").must()
    if kit.CONTROL:
        cluster.cli("delete early").must()
    time.sleep(15)
    counted = sum(it["used_bytes"] for it in cluster.cli("retention").must()["users"])
    kept = sum(it.stat().st_size for it in Path(cluster.data(0), "store/packs").iterdir())
    return kept < counted + 5e6, "the space freed or counted", f"{counted} of {kept} bytes counted"


kit.main(check)
