"""Stores what later releases read or run otherwise than 0.2.0 did: `write.py BINARY_0.2.0`.

The home is left as a crash leaves it, with two runs under way. Its tables go beside it.
"""

from __future__ import annotations

import json
import os
import random
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path
from typing import Any

BINARY, HERE = Path(sys.argv[1]).resolve(), Path(__file__).resolve().parent
NOISE = {"jitter": ["share=2%"], "seeds": 64}
MENDED = {"delay": ["rank=7,step=4,for=2s"], "trim": ["rank=7,over=1s,to=20ms"]}
UNFINISHED = [NOISE | {"costs": "model"}, NOISE | MENDED | {"network": ["latency=+1us"]}]


def call(line: str) -> Any:
    return json.loads(subprocess.check_output([BINARY, "--json", *line.split()]))


def write(name: str, rows: list[str]) -> None:
    Path(name).write_text("\n".join(["rank,step,op,start_ns,end_ns,peer,tag,bytes", *rows, ""]))


def write_tables() -> None:
    draw, irregular, doubling, empty = random.Random(1), [], [], []
    for turn in range(400):
        at, sender, size = 5000 * turn, turn % 2, draw.randrange(1, 4000)
        irregular.append(f"{sender},{turn // 100},send,{at},{at + 500},{1 - sender},0,{size}")
        irregular.append(f"{1 - sender},{turn // 100},recv,{at},{at + 1500},{sender},0,{size}")
    calls = [(0, "send", 10, 20), (1, "recv", 5, 30), (1, "send", 40, 50), (0, "recv", 25, 60)]
    for turn in range(8):
        at, size = 50_000 * (2**turn - 1), 16384 << turn
        for rank, op, start, end in calls:
            doubling.append(f"{rank},,{op},{at + 100 * start},{at + 100 * end},{1 - rank},0,{size}")
    for rank in range(2):
        for step in range(4):
            at = step * 1_010_000
            empty.append(f"{rank},{step},compute,{at},{at + 1_000_000},,,")
            empty.append(f"{rank},{step},allreduce,{at + 1_000_000},{at + 1_010_000},,,0")
    for name, rows in [("irregular", irregular), ("doubling", doubling), ("empty", empty)]:
        write(f"{name}.csv", rows)
        call(f"import {name}.csv --name {name}")


def submit(scenario: dict[str, Any]) -> Any:
    server = json.loads(Path("home/server.json").read_text())
    headers = {"Authorization": f"Bearer {server['token']}", "Content-Type": "application/json"}
    body = json.dumps({"trace": "sea", "scenario": scenario, "partitions": 2}).encode()
    request = urllib.request.Request(f"{server['url']}/v1/runs", body, headers)
    with urllib.request.urlopen(request) as reply:
        return json.load(reply)["run"]


os.chdir(tempfile.mkdtemp())
os.environ["RIPPLECAST_HOME"] = "home"
holder = subprocess.Popen([BINARY, "ui"], stdout=subprocess.DEVNULL)
time.sleep(2)
write_tables()
call("import irregular.csv --name begun --part 0/2")
call("generate ocean --name sea --ranks 16 --ranks-per-node 4 --steps 12")
said = {"slowed": call("run doubling --slow-compute by=10%")["run"]}
said["unfinished"] = [submit(scenario) for scenario in UNFINISHED]
holder.kill()
holder.wait()
Path("home.json").write_text(json.dumps(said) + "\n")
left_out = [f"--exclude={it}" for it in ["access", "*.log", "*.pid", "server.json", "reserve*"]]
subprocess.check_call(
    ["tar", "-cJf", HERE / "stored.tar.xz", "--numeric-owner", *left_out, *os.listdir()]
)
