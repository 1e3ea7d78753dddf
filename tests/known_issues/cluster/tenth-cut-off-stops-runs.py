"""Three of 30 machines fall silent, and they are three of the five voters. No run goes on.

In the control only one of the three votes.
"""

import kit

DEPENDS_ON_TIMING = True


def check():
    cluster = kit.Cluster(30, "--threads 1 --memory 256MiB")
    cluster.cli("generate ring --ranks 16 --steps 10 --name t").must()
    assert kit.until(lambda: sum(it["voter"] for it in cluster.status()["servers"]) == 5, 30)
    voters_first = sorted(range(30), key=lambda i: not cluster.member(i)["voter"])
    cluster.pause(*voters_first[4:7] if kit.CONTROL else voters_first[:3])
    body = {"trace": "t", "scenario": {"jitter": "share=2%"}, "key": "once"}
    got = cluster.call("POST", "/v1/runs?wait_ms=20000", body)
    assert got.status == 503 or got.must()["state"] == "published", got
    return got.status == 200, "a run on the other 27", got


kit.main(check)
