"""A history of 3 s and 20 ms a step is blamed, with one reading only, for a longer run."""

import json
import os
import subprocess
import sys
import tempfile
from collections.abc import Iterator

from kit import HEADER, conclude

MS = 1_000_000
CONTROL = "--control" in sys.argv


def rows(steps: int) -> Iterator[str]:
    yield HEADER
    history = MS * (2_000 + 30 * steps if CONTROL else 3_000 + 20 * steps)
    for rank in range(4):
        now = 0
        for step in range(steps):
            end = now + 50 * MS
            yield f"{rank},{rank},{step},compute,work,{now},{end},,,,,\n"
            if step == steps - 1:
                yield f"{rank},{rank},{step},MPI_File_write,history,{end},{end + history},,,,,\n"
                end += history
            now = end + 20_000
            yield f"{rank},{rank},{step},allreduce,sum,{end},{now},,,0,8,\n"


with tempfile.TemporaryDirectory() as folder:
    env = {key: value for key, value in os.environ.items() if "RIPPLECAST" not in key}
    env["RIPPLECAST_HOME"] = f"{folder}/home"
    for name, steps in (("old", 100), ("new", 120)):
        with open(f"{folder}/{name}.csv", "w") as table:
            table.writelines(rows(steps))
        subprocess.check_output([sys.argv[1], "import", table.name, "--name", name], env=env)
    command = [sys.argv[1], "--json", "diff", "old", "new"]
    diff = json.loads(subprocess.check_output(command, env=env))
holds = not diff["findings"] or "grows with" in str(diff)
conclude(holds, "no finding, or both readings", diff["answer"])
