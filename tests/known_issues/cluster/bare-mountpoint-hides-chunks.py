"""Two servers start on bare mountpoints, the second once the first's old self has left the list.

Both are then remounted, yet the cluster needs the two stand-ins. In the control only one does that.
"""

import os
import shutil

import kit

DEPENDS_ON_TIMING = True


def check():
    cluster = kit.Cluster(3)
    cluster.cli("generate ring --ranks 8 --steps 2 --name t").must()
    late = [2] if kit.CONTROL else [1, 2]
    for i in late:
        cluster.kill(i)
        os.rename(cluster.disk(i), f"volume{i}")
        cluster.start(i)
        assert cluster.ready(i) and cluster.healthy(60)
    for i in late:
        cluster.kill(i)
        shutil.rmtree(cluster.disk(i))
        os.rename(f"volume{i}", cluster.disk(i))
        cluster.start(i)
        assert cluster.ready(i)

    def missed():
        listed = cluster.call("GET", "/v1/cluster").must()["servers"]
        return sum(it["needed"] and not it["alive"] for it in listed)

    held = kit.until(lambda: cluster.healthy(0) and not missed(), 40)
    assert held or missed(), cluster.status()
    return held, "a healthy cluster", f"{missed()} servers that are down and needed"


kit.main(check)
