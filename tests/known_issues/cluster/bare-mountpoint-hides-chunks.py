"""Two servers start before their volumes are mounted, and again once they are.

No disk was lost, yet the cluster needs two servers that will never return. The control mounts the
volumes in time.
"""

import os
import shutil

import kit

DEPENDS_ON_TIMING = True


def check():
    cluster = kit.Cluster(7)
    trace = cluster.open_trace("t", 256)
    cluster.upload(trace, {rank: os.urandom(100) for rank in range(256)}).must()
    assert kit.until(lambda: sum(cluster.member(i)["voter"] for i in range(7)) == 5, 30)
    late = [i for i in range(7) if not cluster.member(i)["voter"]]
    cluster.kill(*range(7))
    for i in late if not kit.CONTROL else []:
        os.rename(cluster.disk(i), f"volume{i}")
    cluster.start_all()
    cluster.kill(*late)
    for i in late if not kit.CONTROL else []:
        shutil.rmtree(cluster.disk(i))
        os.rename(f"volume{i}", cluster.disk(i))
    for i in late:
        cluster.start(i)
    assert all(map(cluster.ready, late))

    def missed():
        listed = cluster.call("GET", "/v1/cluster").must()["servers"]
        return sum(it["needed"] and not it["alive"] for it in listed)

    held = kit.until(lambda: cluster.healthy(0) and not missed(), 40)
    assert held or missed(), cluster.status()
    return held, "a healthy cluster", f"{missed()} servers that are down and needed"


kit.main(check)
