"""A home's log and packs are rolled back, and the next run gets the name of a lost one.

The control leaves them as they are.
"""

from pathlib import Path

import kit


def check() -> tuple[bool, str, object]:
    kit.cli("generate ring --name t --ranks 4 --steps 3").must()
    log = Path("home/data/control/raft")
    earlier = log.read_bytes()
    first = kit.cli("run t --jitter share=2%").must()["run"]
    if not kit.CONTROL:
        log.write_bytes(earlier)
        for pack in Path().glob(f"home/data/store/packs/{first}-*"):
            pack.unlink()
    second = kit.cli("run t --jitter share=30%").must()["run"]
    return first != second, "two names for two runs", f"{first} and {second}"


kit.main(check)
