"""Stores part of an archive that later releases read otherwise: `write.py BINARY_0.2.0`."""

import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

BINARY, HERE = Path(sys.argv[1]).resolve(), Path(__file__).resolve().parent

os.chdir(tempfile.mkdtemp())
os.environ["RIPPLECAST_HOME"] = "home"
shutil.copytree(HERE.parents[3] / "formats/tests/data/eight", "eight")
line = "--json import eight --name begun --part 0/2"
Path("home.json").write_bytes(subprocess.check_output([BINARY, *line.split()]))
left_out = [f"--exclude={it}" for it in ["access", "*.log", "*.pid", "server.json", "reserve*"]]
subprocess.check_call(
    ["tar", "-cJf", HERE / "stored.tar.xz", "--numeric-owner", *left_out, *os.listdir()]
)
