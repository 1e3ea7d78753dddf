"""A restore on one server without `--alone` waits a minute, and fails without naming that flag."""

import kit


def check():
    kit.cli("generate ring --name a --ranks 4 --steps 3").must()
    kit.cli("backup store").must()
    cluster = kit.Cluster()
    for i in range(1 + kit.CONTROL):
        cluster.start(i)
        assert kit.until(lambda i=i: cluster.ask(i, "GET", "/v1/server").status == 200, 60)
    addresses = ",".join(map(cluster.address, cluster.ports))
    reply = kit.cli(f"cluster init {addresses} --from store")
    return reply.status == 200 or b"--alone" in reply.body, "a restore, or its cure", reply


kit.main(check)
