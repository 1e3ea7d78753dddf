"""Writes stored.tar.xz with release 0.5.0: `write.py BINARY`.

Its `run-2` has a step that is long, though no stall is in it.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

with tempfile.TemporaryDirectory() as folder:
    env = {"PATH": os.environ["PATH"], "RIPPLECAST_HOME": f"{folder}/home"}
    for line in [
        "generate split --name t --ranks 32 --steps 4 --seed 1 --stall rank=7,step=2,for=300ms",
        "run t --jitter share=2% --seed 1",
    ]:
        subprocess.run([sys.argv[1], *line.split()], env=env, check=True)
    archive = Path(__file__).resolve().with_name("stored.tar.xz")
    flags = ["--numeric-owner", "--exclude=reserve*", "--exclude=access", "--exclude=server.json"]
    subprocess.run(
        ["tar", "-cJf", archive, *flags, "--exclude=cache", "home"], cwd=folder, check=True
    )
