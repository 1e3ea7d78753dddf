"""Beside a build that never fits, a run that once found no room waits while its user submits more.

In the control that user submits nothing more.
"""

import os
import subprocess
import time

import kit

DEPENDS_ON_TIMING = True


def check():
    for i in range(3):
        kit.mount("-t tmpfs -o size=34m none", f"s{i}")
    cluster = kit.Cluster(3, flags="--threads 1 --memory 2GiB")
    cluster.cli("generate ring --ranks 8 --steps 4 --name tiny").must()
    cluster.cli("generate ring --ranks 1024 --steps 30 --name mid").must()
    token = cluster.cli("access token --user bo").must()["token"]

    def submit(seed, trace):
        body = {"trace": trace, "scenario": {"jitter": "share=2%", "seed": seed}, "key": str(seed)}
        reply = cluster.ask(
            2, "POST", "/v1/runs", body, headers={"Authorization": f"Bearer {token}"}
        )
        return f"/v1/runs/{reply.must()['run']}"

    def look(path):
        return cluster.call("GET", path).json

    line = "generate split --ranks 1024 --steps 12 --name large"
    env = os.environ | cluster.client()
    upload = subprocess.Popen([kit.BINARY, *line.split()], env=env, stderr=subprocess.DEVNULL)
    kit.AT_END.callback(upload.kill)
    assert kit.until(lambda: look("/v1/traces/large").get("state") == "building", 40)
    time.sleep(8)
    first = submit(0, "mid")

    def is_sent_back():
        kit.shell("sh", "cat /dev/zero >>s0/other; cat /dev/zero >>s1/other; true")
        run = look(first)
        assert run["state"] != "published", "it found room"
        return run["state"] == "queued" and run["attempt"] > 0

    assert kit.until(is_sent_back, 40)
    for i in range(2):
        os.remove(f"s{i}/other")
    end, later = time.time() + 45, 0
    while time.time() < end and look(first)["state"] != "published":
        if not kit.CONTROL:
            later += 1
            look(submit(later, "tiny") + "?wait_ms=15000")
        time.sleep(0.5)
    state = look(first)["state"]
    assert state in ("published", "queued"), state
    return state == "published", "the first run's result", f"it {state} after {later} later ones"


kit.main(check, namespaces=True)
