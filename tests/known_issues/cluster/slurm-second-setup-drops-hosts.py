"""Two jobs run `access setup` on one folder before the first has started its servers.

In the control the second setup comes after the start.
"""

import kit

DEPENDS_ON_TIMING = True


def check():
    def set_up(hosts):
        kit.cli(f"access setup --dir access --hosts {hosts}").must()

    set_up("127.0.0.2")
    if not kit.CONTROL:
        set_up("127.0.0.3")
    cluster = kit.Cluster(access="access")
    cluster.host = "127.0.0.2"
    cluster.start(0, join=[], flags="--new-cluster")
    cluster.start(1, join=[0])
    for i in range(2):
        assert kit.until(lambda i=i: b"Refused" not in cluster.ask(i, "GET", "/healthz").body, 30)
    if kit.CONTROL:
        set_up("127.0.0.3")
    got = cluster.cli("traces")
    assert got.status == 200 or "not valid for name" in got.cause, got
    return got.status == 200, "the first job's cluster to answer", got


kit.main(check)
