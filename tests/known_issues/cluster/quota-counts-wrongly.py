"""Watching a job uses its owner's quota, which should count only sealed traces."""

import os
import subprocess

import kit

DEPENDS_ON_TIMING = True


def check():
    cluster = kit.Cluster(2)
    words = ["generate", "ocean", "--name", "job", "--ranks", "16", "--steps", "400", "--pace"]
    job = subprocess.Popen([kit.BINARY, *words], env=os.environ | cluster.client())
    kit.AT_END.callback(job.kill)
    assert kit.until(lambda: cluster.cli("traces job").status == 200, 60)

    def used():
        if not kit.CONTROL:
            cluster.cli("watch job --once").must()
        return sum(it["used_bytes"] for it in cluster.cli("retention").must()["users"])

    used_bytes = kit.until(used, 40, 1)
    return not used_bytes, "no use of the quota", f"{used_bytes} bytes"


kit.main(check)
