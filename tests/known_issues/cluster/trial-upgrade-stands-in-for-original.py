"""A copy of a cluster of 0.4.0 that is tried under this release takes its original's uploads."""

import json
import shutil
from pathlib import Path

import kit


def check() -> tuple[bool, str, str]:
    kit.unpack("0.4.0")
    ports = json.loads(Path("cluster/cluster.json").read_text())["ports"]
    user = {
        "RIPPLECAST_URL": ",".join(f"http://127.0.0.1:{port}" for port in ports),
        "RIPPLECAST_TOKEN": json.loads(Path("cluster.json").read_text())["token"],
    }
    for folder in ("cluster", "trial"):
        kit.AT_END.callback(kit.cli, f"cluster down --dir {folder}")
    if kit.CONTROL:
        assert (
            kit.cli("cluster up --dir cluster").status == 200
            and kit.cli("cluster down --dir cluster").status == 200
        )
    shutil.copytree("cluster", "trial")
    assert kit.cli("cluster up --dir trial").status == 200
    sent = kit.cli("generate ring --name job --ranks 4 --steps 3", user)
    got = "the trial took it" if sent.status == 200 else "a refusal"
    return sent.status != 200, "a refusal of an upload that is meant for the original", got


kit.main(check, namespaces=True)
