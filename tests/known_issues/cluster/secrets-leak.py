"""A user can tell whether another group's run still exists."""

import kit


def check():
    kit.cli("access setup --dir access --hosts 127.0.0.1").must()
    cluster = kit.Cluster(2, access="access")
    admin = cluster.token
    eve = cluster.cli("access token --user eve --group ice").must()["token"]
    cluster.cli("generate ring --name t --ranks 4 --steps 3").must()

    def look():
        cluster.token = eve
        status = cluster.call("DELETE", f"/v1/runs/run-{99 if kit.CONTROL else 1}").status
        cluster.token = admin
        assert status in (200, 404)
        return status

    before = look()
    cluster.cli("delete t").must()
    after = look()
    return before == after, "one reply, whether it exists or not", f"{before} and then {after}"


kit.main(check)
