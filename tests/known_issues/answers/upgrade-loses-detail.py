"""After an upgrade, a what-if whose timeline the new model changes has only its summaries.

The home is the one that release 0.2.0 wrote for the tests of upgrades. The run has periodic noise,
and the control's has a delay.
"""

import subprocess

from kit import REPOSITORY, main


def check(home, control):
    stored = REPOSITORY / "crates/cli/tests/data/0.2.0/stored.tar.xz"
    subprocess.run(["tar", "-xJf", stored, "-C", home.folder], check=True)
    run = "run-14" if control else "run-15"
    assert home.json("steps", run)["steps"]
    done = home.attempt("why", run, "--step", 1)
    return (
        done.returncode == 0,
        "earlier release" in done.stderr and "`ripplecast run pair --jitter" in done.stderr,
        "a published run to answer `why`",
        " ".join(done.stderr.split()) or "an answer",
    )


main(check)
