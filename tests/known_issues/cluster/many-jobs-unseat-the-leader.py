"""Forty simulated servers join voters that have about 1% of a core. Those elect anew.

The control's voters are eight times as fast.
"""

import os
import signal
import subprocess

import kit

# On a busy machine, the control takes much of its time limit.
DEPENDS_ON_TIMING = True


def check():
    seeded = kit.BINARY.with_name("ripplecast-seeded")
    command = [seeded, "overload", "0" if kit.CONTROL else "7", "--servers", "40"]
    logging = os.environ | {"RIPPLECAST_LOG": "ripplecast_control::leader=info"}
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    said = ""
    with subprocess.Popen(command, env=logging, process_group=0, **pipes) as child:
        for line in child.stdout:
            said += line
            if said.count("elected leader") > 1:
                os.killpg(child.pid, signal.SIGKILL)
                return False, "no election after the first", said
    assert child.returncode == 0 or "too busy" in said, said
    return True, "no election after the first", said


kit.main(check)
