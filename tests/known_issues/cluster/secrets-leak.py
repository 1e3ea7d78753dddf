"""The number of a user's run tells how many runs other groups have made."""

import kit


def check() -> tuple[bool, str, str]:
    kit.cli("access setup --dir access --hosts 127.0.0.1").must()
    cluster = kit.Cluster(2, access="access")
    eve = cluster.cli("access token --user eve --group ice").must()["token"]
    for at in range(0 if kit.CONTROL else 3):
        cluster.cli(f"generate ring --name t{at} --ranks 4 --steps 3").must()
    cluster.token = eve
    run = cluster.cli("generate ring --name own --ranks 4 --steps 3").must()["run"]
    return run != "run-4", "a name that does not count the three others", run


kit.main(check)
