"""A job is submitted with a token that is no longer valid, and its script exports a good one.

The ranks that `mpirun` starts from the script use the old one. The control submits with none.
"""

import kit

DEPENDS_ON_TIMING = True


def check():
    cluster = kit.Cluster(2)
    old = cluster.cli("access token --user ana").must()["token"]
    cluster.cli("access revoke ana").must()
    good = cluster.cli("access token --user ana").must()["token"]
    kit.compile_job(kit.STEPPER, IS_MARKED=True)
    script = kit.prolog(**cluster.client(), RIPPLECAST_TOKEN="" if kit.CONTROL else old)
    said = kit.launch("-n 2 ./job 50", {**script, "RIPPLECAST_TOKEN": good})
    return "the token is not known" not in said, "an upload with the script's token", repr(said)


kit.main(check)
