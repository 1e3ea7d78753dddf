"""Writes the stored copies that the upgrade tests open: `write.py BINARY RELEASE`.

They go in the folder named after the release, such as 0.2.0.
Each copy is left as a crash leaves it, with a run under way. Beside it goes what the release said.
"""

from __future__ import annotations

import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

BINARY, RELEASE = Path(sys.argv[1]).resolve(), sys.argv[2]
OUTPUT = Path(__file__).resolve().parent / RELEASE
SEA = "ocean --name sea --ranks 8 --ranks-per-node 4 --steps 12 --stall rank=7,step=8,for=300ms"
SCENARIOS = [
    "--jitter node=1,share=2% --seeds 3",
    "--sweep network.latency=+1us,+10us",
    "--costs model",
    "--slow-comm by=20% --protocol ordered --partitions 2",
    "--remove-stall step=8",
    "--delay rank=3,step=4,for=50ms",
]


# What came with 0.2.0. The delay in `wide` is stored as a difference from the recording.
LATER = [
    "generate ocean --name wide --ranks 64 --ranks-per-node 4 --steps 3",
    "generate coupled --name pair --ranks 16 --steps 4",
    "restep sea --name halves --step-count 6 --first-step 100",
    "run wide --delay rank=5,step=1,for=50ms",
    "run pair --jitter node=0,detour=50us,period=1ms --seed 3",
    "run halves --balance region=momentum",
    "run sea --trim rank=7,over=100ms,to=2ms --slow-comm only=halo,by=20%",
    "run sea --shorten rank=7,event=3,by=1us --network latency=+1us,bandwidth=50%",
    "run sea --costs model --loggp L=2500ns,o=1500ns,g=1000ns,G=6ns,S=65535",
]

# What came with 0.7.0.
TREE = "SwitchName=s0 Nodes=0\nSwitchName=s1 Nodes=1\nSwitchName=top Switches=s[0-1]\n"
CHANGED_GRAPHS = [
    "restep sea --name wired --topology topology.conf",
    "run wired --network switch=top,latency=+50us",
    "run sea --overlap call=allreduce",
    "run sea --drop call=allreduce",
    "run sea --place per-node=2",
]


def call(line: str) -> Any:
    return json.loads(subprocess.check_output([BINARY, "--json", *line.split()]))


def fill(snapshot: bool) -> dict[str, Any]:
    call(f"generate {SEA}")
    call("generate ring --name gone --ranks 4 --steps 3")
    for scenario in SCENARIOS[:3]:
        call(f"run sea {scenario}")
    token = call("access token --user ana")["token"]
    # Enough changes for a snapshot, with more after it.
    with ThreadPoolExecutor(25) as pool:
        list(pool.map(call, ["access revoke nobody"] * (500 if snapshot else 0)))
    call("generate solver --name cg --ranks 4 --steps 3")
    call("generate ring --name open --ranks 32 --steps 5 --part 0/2")
    for scenario in SCENARIOS[3:]:
        call(f"run sea {scenario}")
    call(f"delete {call('run cg --slow-compute by=5%')['run']}")
    call("delete gone")
    for line in LATER if RELEASE != "0.1.0" else []:
        call(line)
    Path("topology.conf").write_text(TREE)
    for line in CHANGED_GRAPHS if RELEASE >= "0.7.0" else []:
        call(line)
    runs = call("runs")["runs"]
    steps = {run["run"]: call(f"steps {run['run']}")["steps"] for run in runs}
    waits = [rank["waiting_ns"] for rank in call("waits run-3")["ranks"]]
    traces = call("traces")["traces"]
    said = {"traces": traces, "runs": runs, "steps": steps, "waits": waits, "token": token}
    if RELEASE != "0.1.0":
        said["ranks"] = {run["run"]: call(f"waits {run['run']}")["ranks"] for run in runs}
    return said


def crash(name: str, said: dict[str, Any], pids: list[int], url: str, token: str) -> None:
    body = {
        "trace": "sea",
        "scenario": said["runs"][1]["scenario"] | {"seeds": 64},
        "partitions": 4,
        "key": "nightly",
    }
    said["submit"] = body
    said["unfinished"] = json.loads(
        subprocess.check_output(
            [
                "curl",
                "-sf",
                f"{url}/v1/runs",
                "-H",
                f"Authorization: Bearer {token}",
                "--json",
                json.dumps(body),
            ]
        )
    )["run"]
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    time.sleep(0.5)
    Path(f"{name}.json").write_text(json.dumps(said, separators=(",", ":")) + "\n")


os.chdir(tempfile.mkdtemp())
os.environ["RIPPLECAST_HOME"] = "home"
holder = subprocess.Popen([BINARY, "ui"], stdout=subprocess.DEVNULL)
time.sleep(2)
crash(
    "home",
    fill(True),
    [holder.pid],
    **{k: json.loads(Path("home/server.json").read_text())[k] for k in ["url", "token"]},
)

up = call("cluster up --servers 3 --threads 1 --dir cluster")
os.environ |= {"RIPPLECAST_URL": up["url"], "RIPPLECAST_TOKEN": up["token"]}
crash(
    "cluster",
    fill(False),
    [server["pid"] for server in up["servers"]],
    up["servers"][0]["url"],
    up["token"],
)

left_out = [f"--exclude={it}" for it in ["access", "*.log", "*.pid", "server.json", "reserve*"]]
OUTPUT.mkdir(exist_ok=True)
subprocess.check_call(
    ["tar", "-cJf", OUTPUT / "stored.tar.xz", "--numeric-owner", *left_out, *os.listdir()]
)
