"""A simulated cluster grows from 100 servers to 333, and a build then gives one over 99 peers.

The control grows from 30 to 100.
"""

import subprocess

import kit

# On a busy machine it takes most of its time limit.
DEPENDS_ON_TIMING = True


def check():
    seeded = kit.BINARY.with_name("ripplecast-seeded")
    command = [seeded, "growth", "0", "--servers", "30" if kit.CONTROL else "100"]
    ended = subprocess.run(command, capture_output=True, text=True, check=False)
    said = ended.stdout + ended.stderr
    assert ended.returncode == 0 or "too many peers" in said, said
    return ended.returncode == 0, "at most 99 peers for each server", said


kit.main(check)
