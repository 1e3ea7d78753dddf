"""On a host with no copy of the library, a process that starts while the spool gives no file hangs.

A pipe without a writer stands in for the library on a file system that hangs. `record` makes
no copy for a spool whose path has a space.
"""

import subprocess

import kit

DEPENDS_ON_TIMING = True
JOB = """
import os, subprocess, sys
library = "a spool/libripplecast_recorder.so"
if sys.argv[1] == "False":
    os.remove(library)
    os.mkfifo(library)
try:
    subprocess.run("true", timeout=20)
    print("started")
except subprocess.TimeoutExpired:
    print("held")
"""


def check() -> tuple[bool, str, str]:
    record = [kit.BINARY, "record", "--name", "t", "--offline", "--spool", "a spool", "--"]
    job = ["python3", "-c", JOB, str(kit.CONTROL)]
    said = subprocess.run([*record, *job], capture_output=True, text=True).stdout.strip()
    assert said in ("started", "held"), said
    return said == "started", "a process that starts", f"one that was {said}"


kit.main(check)
