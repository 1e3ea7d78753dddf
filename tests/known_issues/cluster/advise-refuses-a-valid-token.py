"""A user's token is revoked during their `advise`, and `advise` then refuses their new one.

In the control the old token begins no search.
"""

import kit

DEPENDS_ON_TIMING = True


def check():
    cluster = kit.Cluster(2)
    admin = cluster.client()
    old = kit.cli("access token --user ana", admin).must()["token"]
    job = "generate ocean --name t --ranks 2048 --steps 40 --stall rank=3,step=5,for=300ms"
    kit.cli(job, {**admin, "RIPPLECAST_TOKEN": old}).must()

    def ask(token, method, path, body=None):
        return cluster.ask(0, method, path, body, 200, {"Authorization": f"Bearer {token}"})

    if not kit.CONTROL:
        assert ask(old, "POST", "/v1/advise?wait_ms=1", {"trace": "t"}).must()["progress"]
    kit.cli("access revoke ana", admin).must()
    new = kit.cli("access token --user ana", admin).must()["token"]
    ask(new, "GET", "/v1/traces/t").must()
    reply = ask(new, "POST", "/v1/advise", {"trace": "t"})
    assert reply.status in (200, 401), reply
    return reply.status == 200, "the advice", reply


kit.main(check)
