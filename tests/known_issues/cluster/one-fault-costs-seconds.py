"""A question goes to a server that is cut off, and takes over 2 s to get even its error.

The control asks another server during the same cut.
"""

import time

import kit

DEPENDS_ON_TIMING = True


def check():
    cluster = kit.Cluster()
    for i in range(5):
        cluster.address(i)
    cluster.firewall()
    cluster.form(5)
    cluster.cli("generate ring --ranks 16 --steps 10 --name t").must()
    cluster.call("GET", "/v1/runs/t/steps").must()
    leader = cluster.status()["leader"]
    cut, other = [i for i in range(5) if cluster.member(i)["id"] != leader][:2]
    cluster.firewall(cut_off=cut)
    began = time.monotonic()
    got = cluster.ask(other if kit.CONTROL else cut, "GET", "/v1/runs/t/steps")
    took = time.monotonic() - began
    assert got.status in (200, 503), got
    return took <= 2, "a reply within 2 s", f"{got.status} after {took:.1f} s"


kit.main(check, namespaces=True)
