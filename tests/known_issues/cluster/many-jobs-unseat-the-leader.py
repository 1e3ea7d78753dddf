"""Twenty simulated servers get twice the jobs that extremely slow voters can take, and elect anew.

The control's voters are eight times as fast.
"""

import subprocess

import kit

# On a busy machine, a second seed takes most of its time limit.
DEPENDS_ON_TIMING = True


def check():
    seeded = kit.BINARY.with_name("ripplecast-seeded")
    for seed in ["0"] if kit.CONTROL else ["7", "15", "23"]:
        command = [seeded, "overload", seed, "--servers", "20"]
        ended = subprocess.run(command, capture_output=True, text=True, check=False)
        said = ended.stdout + ended.stderr
        if "brought an election" in said:
            return False, "no election", said
        assert ended.returncode == 0 or "too busy" in said, said
    return True, "no election", said


kit.main(check)
