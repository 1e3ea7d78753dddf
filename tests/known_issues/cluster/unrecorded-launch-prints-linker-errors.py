"""Under the prolog, a launch with `RIPPLECAST_RECORD=off` prints errors on a job's other hosts.

Hydra gives their ranks the job script's LD_PRELOAD, whatever their own prolog says. Fresh temporary
folders stand for such a host. The control leaves `off` out.
"""

import subprocess

import kit

DEPENDS_ON_TIMING = True


def enter_fresh_host():
    for folder in ("/var/tmp", "/dev/shm"):
        kit.mount("-t tmpfs none", folder)


def check():
    enter_fresh_host()
    script = kit.prolog()
    enter_fresh_host()
    kit.prolog(**script, **({} if kit.CONTROL else {"RIPPLECAST_RECORD": "off"}))
    rank = subprocess.run("true", env=script, capture_output=True, text=True, check=True)
    return "ERROR: ld.so" not in rank.stderr, "no error of the linker", repr(rank.stderr)


kit.main(check, namespaces=True)
