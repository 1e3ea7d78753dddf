"""A copy of a 0.4.0 cluster's folders takes the original's tokens.

The control upgrades the original before it is copied.
"""

import json
import shutil
from pathlib import Path

import kit


def check() -> tuple[bool, str, object]:
    kit.unpack("0.4.0")
    token = json.loads(Path("cluster.json").read_text())["token"]
    for folder in ("cluster", "trial"):
        kit.AT_END.callback(kit.cli, f"cluster down --dir {folder}")
    if kit.CONTROL:
        kit.cli("cluster up --dir cluster").must()
        kit.cli("cluster down --dir cluster").must()
    shutil.copytree("cluster", "trial")
    url = kit.cli("cluster up --dir trial").must()["url"]
    sent = kit.cli(
        "generate ring --name job --ranks 4 --steps 3",
        {"RIPPLECAST_URL": url, "RIPPLECAST_TOKEN": token},
    )
    assert sent.status == 200 or "token" in sent.cause, sent
    return sent.status != 200, "that the trial refuses the original's token", sent


kit.main(check)
