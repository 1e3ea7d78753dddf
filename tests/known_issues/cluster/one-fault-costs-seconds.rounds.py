"""A simulated leader of a run in rounds falls silent, and the run loses over 2 s.

The control has five servers, on which such a run is relayed.
"""

import subprocess

import kit


def check():
    seeded = kit.BINARY.with_name("ripplecast-seeded")
    # Each change to the code gives a seed another schedule, so several are tried.
    cases = [(seed, count) for seed in (34, 13, 64, 61, 70, 67) for count in (8, 10)]
    for seed, count in cases:
        command = [seeded, "delays", str(seed), f"--servers={5 if kit.CONTROL else count}"]
        ended = subprocess.run(command, capture_output=True, text=True, check=False)
        said = ended.stdout + ended.stderr
        assert " lost " in said, said
        if ended.returncode:
            break
    return ended.returncode == 0, "at most 2 s lost", said


kit.main(check)
