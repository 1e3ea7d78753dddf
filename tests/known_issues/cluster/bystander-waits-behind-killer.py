"""A wide trace's build has servers killed below `--memory`, and a run beside it is held for good.

The script plays the kernel, which kills a server that takes over 450 MiB, and the supervisor that
starts it again. The control leaves the wide trace out.
"""

import os
import subprocess
import time

import kit

DEPENDS_ON_TIMING = True


def check():
    cluster = kit.Cluster(3, "--threads 1 --memory 4GiB")
    cluster.cli("generate ring --ranks 64 --steps 1500 --name small").must()
    if not kit.CONTROL:
        line = "generate ring --ranks 65536 --steps 40 --name wide"
        env = os.environ | cluster.client()
        upload = subprocess.Popen([kit.BINARY, *line.split()], env=env, stderr=subprocess.DEVNULL)
        kit.AT_END.callback(upload.kill)
        look = "/v1/traces/wide"
        assert kit.until(lambda: cluster.call("GET", look).json.get("state") == "building", 60)
    line = "run small --jitter share=2% --seeds 32 --protocol ordered --partitions 3 --detach"
    path = f"/v1/runs/{cluster.cli(line).must()['run']}"
    end, kills, run = time.monotonic() + 60, 0, {}
    while time.monotonic() < end and run.get("state") != "published":
        for i in [i for i in range(3) if cluster.peak_mib(i) > 450]:
            cluster.kill(i)
            cluster.start(i)
            kills += 1
        reply = cluster.ask(0, "GET", path, timeout=0.1)
        run = reply.json if reply.status == 200 else run
        time.sleep(0.02)
    held = run["state"] == "published"
    assert held or "behind build" in str(run), run
    return held, "the run's result", "that" if held else f"it still waiting after {kills} kills"


kit.main(check)
