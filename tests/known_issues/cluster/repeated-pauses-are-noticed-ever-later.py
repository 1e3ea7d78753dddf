"""Six of eight servers are paused in turn, never two at once, and each is left out later.

The control pauses two, 31 s apart.
"""

import time

import kit

DEPENDS_ON_TIMING = True


def check():
    cluster = kit.Cluster(8)
    leader = cluster.leader()

    def seconds_to_notice(i):
        def is_down():
            servers = cluster.ask(leader, "GET", "/v1/cluster").must()["servers"]
            return any(it["address"] == cluster.address(i) and not it["alive"] for it in servers)

        assert cluster.healthy() and cluster.leader() == leader
        cluster.pause(i)
        begun = time.monotonic()
        assert kit.until(is_down, 30), "the pause was not noticed"
        seconds = time.monotonic() - begun
        cluster.resume(i)
        time.sleep(31 if kit.CONTROL else 0.3)
        return round(seconds, 1)

    others = [i for i in range(8) if i != leader]
    seconds = [seconds_to_notice(i) for i in others[: 2 if kit.CONTROL else 6]]
    return seconds[-1] < seconds[0] + 2, "that each is left out as soon as the first", seconds


kit.main(check)
