"""Runs the tests of open bugs, each of which is expected to fail: `run.py BINARY [NAME]...`.

A script is `AREA/BUG.py` or `AREA/BUG.CASE.py`, named as its bug is in the README and the journal.
It exits with 1 for its bug's own symptom, 0 if the promise holds, and 2 for anything else.
Only 1 passes. A script with the line `DEPENDS_ON_TIMING = True` can fail only if it is named.
One with the line `NEEDS_REAL_TRACES = True` is skipped without them, except in CI.
"""

import os
import re
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
LIMIT_S = 300
SHOWS_BUG = 1
REAL_TRACES = HERE.parents[2] / "shared/traces"


def run(script, binary):
    """The status, and the last line that the script printed."""
    child = subprocess.Popen(
        [sys.executable, "-B", script, binary],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        errors="replace",
        start_new_session=True,
    )
    try:
        said = child.communicate(timeout=LIMIT_S)[0]
    except subprocess.TimeoutExpired:
        os.killpg(child.pid, signal.SIGKILL)
        child.wait()
        return 2, f"no end in {LIMIT_S} s"
    last = said.strip().rpartition("\n")[2]
    # Python itself exits with 1 after an exception.
    return (child.returncode if "expected" in last else 2), last


def passes(script, binary):
    status, last = run(script, binary)
    verdict = {SHOWS_BUG: "expected failure", 0: "HOLDS NOW"}.get(status, "BROKE")
    print(f"{verdict}: {script.stem}: {last[:300]}", flush=True)
    return status == SHOWS_BUG


def depends_on_timing(script):
    return re.search("^DEPENDS_ON_TIMING = True$", script.read_text(), re.MULTILINE)


def is_skipped(script):
    is_missing = not REAL_TRACES.exists() and os.environ.get("CI") != "true"
    if is_missing and re.search("^NEEDS_REAL_TRACES = True$", script.read_text(), re.MULTILINE):
        print(f"skipped: {script.stem}: {REAL_TRACES} is missing")
        return True
    return False


def main():
    binary, names = Path(sys.argv[1]).resolve(), sys.argv[2:]
    scripts = [it for it in sorted(HERE.glob("*/*.py")) if it.stem != "kit"]
    scripts = [it for it in scripts if not names or it.stem.split(".")[0] in names]
    scripts = [it for it in scripts if not is_skipped(it)]
    with ThreadPoolExecutor(max(1, (os.cpu_count() or 1) // 6)) as pool:
        outcomes = list(pool.map(lambda script: passes(script, binary), scripts))
    pairs = zip(scripts, outcomes, strict=True)
    outcomes = [shown for it, shown in pairs if shown or names or not depends_on_timing(it)]
    print(f"known-issues: {sum(outcomes)} passed, {outcomes.count(False)} failed")
    sys.exit(not all(outcomes))


main()
