"""A call that opens a trace is held up, and arrives after its repeat and the trace's deletion.

The control's call carries `Ripplecast-Version`.
"""

import kit

DEPENDS_ON_TIMING = True


def check():
    cluster = kit.Cluster(3)
    body = {"name": "t", "header": {"ranks": 4, "source": "a script", "partial": False}}
    version = cluster.call("GET", "/v1/traces").version
    trace = cluster.call("POST", "/v1/uploads", body).must()["id"]
    cluster.call("DELETE", f"/v1/traces/t?id={trace}").must()
    assert cluster.call("GET", "/v1/traces/t").status == 404
    headers = {"Ripplecast-Version": version} if kit.CONTROL else {}
    cluster.ask(0, "POST", "/v1/uploads", body, headers=headers)
    got = cluster.call("GET", "/v1/traces/t")
    assert got.status in (200, 404), got
    return got.status == 404, "the deleted trace to stay deleted", got


kit.main(check)
