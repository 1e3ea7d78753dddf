"""A simulated builder of 16,384 ranks is killed or destroyed, and the build loses over 2 s.

The control takes 256 ranks.
"""

import subprocess

import kit


def check():
    seeded = kit.BINARY.with_name("ripplecast-seeded")
    for seed in ("0", "3", "15"):
        command = [seeded, "delays" if kit.CONTROL else "large-delays", seed]
        ended = subprocess.run(command, capture_output=True, text=True, check=False)
        said = ended.stdout + ended.stderr
        assert " lost " in said, said
        if ended.returncode:
            break
    return ended.returncode == 0, "at most 2 s lost", said


kit.main(check)
