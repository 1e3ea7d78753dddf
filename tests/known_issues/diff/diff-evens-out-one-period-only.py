"""With output in every second step and in every seventh, the same code seems to differ.

Most steps then have output, so the usual step has some too.
"""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

MS = 1_000_000


def table(steps):
    lines = ["rank,step,op,region,start_ns,end_ns\n"]
    for rank in range(4):
        now = 0
        for step in range(steps):
            calls = [("compute", "work", 50 * MS)]
            calls += [("MPI_File_write", "io", 40 * MS)] * (step % 2 == 0)
            calls += [("MPI_File_write", "io", 140 * MS)] * (step % 7 == 0)
            for op, region, ns in [*calls, ("barrier", "sum", 10_000)]:
                lines.append(f"{rank},{step},{op},{region},{now},{now + ns}\n")
                now += ns
    return "".join(lines)


with tempfile.TemporaryDirectory() as folder:
    env = {name: it for name, it in os.environ.items() if not name.startswith("RIPPLECAST_")}
    env["RIPPLECAST_HOME"] = f"{folder}/home"

    def ask(*words):
        return json.loads(subprocess.check_output([sys.argv[1], "--json", *words], env=env))

    for name, steps in ("old", 23), ("new", 153):
        Path(folder, "job.csv").write_text(table(steps))
        ask("import", f"{folder}/job.csv", "--name", name)
    percent = ask("diff", "old", "new")["change_percent"]
print(f"expected the same step within 1%, got {percent:+.1f}%")
sys.exit(abs(percent) > 1)
