"""A killed job: members at 10 and 40 ms a step, after a model with other regions at 40 ms.

That model and the slower member are one step group, whose first rank alone is compared.
"""

import json
import os
import subprocess
import sys
import tempfile
from collections.abc import Iterator

from kit import HEADER, conclude

MS, CALL = 1_000_000, 10_000
MODELS = [(40, "air"), (10, "sea"), (40, "sea")][:: -1 if "--control" in sys.argv else 1]


def rows() -> Iterator[str]:
    yield HEADER
    for model, (ms, region) in enumerate(MODELS):
        for rank in (2 * model, 2 * model + 1):
            for step in range(1005 * MS // (ms * MS + CALL)):
                start, cells = step * (ms * MS + CALL), f"{rank},{model},{step}"
                end = start + ms * MS
                yield f"{cells},compute,{region},{start},{end},,,,,\n"
                yield f"{cells},allreduce,sum,{end},{end + CALL},,,{model + 1},8,\n"


with tempfile.TemporaryDirectory() as folder:
    env = {key: value for key, value in os.environ.items() if "RIPPLECAST" not in key}
    env["RIPPLECAST_HOME"] = f"{folder}/home"
    with open(f"{folder}/job.csv", "w") as table:
        table.writelines(rows())
    for words in (["import", table.name, "--name", "job", "--partial"], ["diagnose", "job"]):
        command = [sys.argv[1], "--json", *words]
        done = subprocess.run(command, env=env, stdout=subprocess.PIPE, check=True)
answer = json.loads(done.stdout)["answer"]
conclude("No fault" not in answer, "both readings of the slower member", answer)
