"""`steps` of a run of 0.5.0 marks other steps before a question about its detail than after.

The control asks that question first.
"""

import tarfile
from pathlib import Path

import kit

STORED = Path(__file__).resolve().parents[3] / "crates/cli/tests/data/unusual/stored.tar.xz"


def unusual() -> list[int]:
    return [it["step"] for it in kit.cli("steps run-2").must()["steps"] if it["unusual"]]


def check() -> tuple[bool, str, object]:
    with tarfile.open(STORED) as archive:
        archive.extractall()
    if kit.CONTROL:
        kit.cli("stalls run-2").must()
    before = unusual()
    kit.cli("stalls run-2").must()
    return before == unusual(), "the same unusual steps", f"{before} and then {unusual()}"


kit.main(check)
