"""A simulated server is paused in the last quarter of an export, which then stands still for 4 s.

The control pauses it after the first bytes.
"""

import subprocess

import kit


def check():
    seeded = kit.BINARY.with_name("ripplecast-seeded")
    command = [seeded, "export" if kit.CONTROL else "late-export", "3"]
    ended = subprocess.run(command, capture_output=True, text=True, check=False)
    said = ended.stdout + ended.stderr
    assert ended.returncode == 0 or "too long" in said, said
    return ended.returncode == 0, "at most 2 s of silence", said


kit.main(check)
