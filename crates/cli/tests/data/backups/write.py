"""Writes RELEASE.tar.xz, a backup that every later release must restore: `write.py BINARY RELEASE`.

Beside the backup goes what the release said. It is the second at its URL, so it has old bundles.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

BINARY = Path(sys.argv[1]).resolve()
OUTPUT = Path(__file__).resolve().with_name(f"{sys.argv[2]}.tar.xz")
OCEAN = "generate ocean --ranks 8 --ranks-per-node 4 --steps 12"
TREE = "SwitchName=s0 Nodes=0\nSwitchName=s1 Nodes=1\nSwitchName=top Switches=s[0-1]\n"


def text(line):
    return subprocess.check_output([BINARY, *line.split()], text=True)


def call(line):
    return json.loads(text(f"--json {line}"))


def fill():
    call(f"{OCEAN} --name old")
    call("retention --events 1s")
    while call("traces old")["state"] != "expired":
        time.sleep(0.2)
    call("retention --events never")
    call(f"{OCEAN} --name sea --stall rank=7,step=8,for=300ms --label build=v2")
    call("pin sea")
    call("backup backup")
    call("run sea --jitter node=1,share=2% --seeds 3")
    call("run sea --delay rank=3,step=4,for=50ms")
    call("run sea --mend of=delays,rank=7,step=8")
    call("restep sea --name halves --step-count 6")
    call("generate ring --name open --ranks 32 --steps 5 --part 0/2")
    if sys.argv[2] >= "0.7.0":
        Path("topology.conf").write_text(TREE)
        call("restep sea --name wired --topology topology.conf")
        call("run wired --network switch=top,latency=+50us")

    paced = "generate ocean --name job --ranks 8 --steps 200 --pace"
    with subprocess.Popen([BINARY, *paced.split()]) as job:
        time.sleep(8)
        call("snapshot job --name early")
        job.kill()
    call("delete job")
    call("backup backup")

    traces, runs = call("traces")["traces"], call("runs")["runs"]
    ready = [it["trace"] for it in traces if it["state"] == "ready"]
    return {
        "traces": traces,
        "runs": runs,
        "steps": {it["run"]: call(f"steps {it['run']}")["steps"] for it in runs},
        "rows": {name: text(f"export {name} --ranks 7 --format csv --output -") for name in ready},
        "diff": call("diff old sea"),
    }


with tempfile.TemporaryDirectory() as folder:
    os.chdir(folder)
    up = call("cluster up --servers 3 --threads 1 --dir cluster")
    os.environ |= {"RIPPLECAST_URL": up["url"], "RIPPLECAST_TOKEN": up["token"]}
    try:
        Path("said.json").write_text(json.dumps(fill()))
    finally:
        call("cluster down --dir cluster")
    subprocess.check_call(["tar", "-cJf", OUTPUT, "--numeric-owner", "backup", "said.json"])
