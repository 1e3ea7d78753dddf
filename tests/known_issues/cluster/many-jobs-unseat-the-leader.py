"""Seventy simulated servers get twice the jobs that very slow voters can take, and elect anew.

The control's voters are three times as fast.
"""

import subprocess

import kit

# On a busy machine it takes most of its time limit.
DEPENDS_ON_TIMING = True


def check():
    seeded = kit.BINARY.with_name("ripplecast-seeded")
    command = [seeded, "overload", "0" if kit.CONTROL else "2"]
    ended = subprocess.run(command, capture_output=True, text=True, check=False)
    said = ended.stdout + ended.stderr
    assert ended.returncode == 0 or "brought an election" in said, said
    return ended.returncode == 0, "no election", said


kit.main(check)
