"""Two clusters share a secret, and the second takes the address of a server that the first drained.

A client of the first that has only that address gets the second's trace. In the control it has
another of the first's too, and must get the first's trace each time.
"""

import kit

DEPENDS_ON_TIMING = True


def check():
    kit.cli("access setup --dir access --hosts 127.0.0.1").must()
    first = kit.Cluster(4, name="first", access="access")
    first.open_trace("t", ranks=16)
    first.cli(f"cluster drain {first.address(3)}").must()
    first.processes[3].wait(60)
    second = kit.Cluster(name="second", access="access")
    second.ports[1] = first.ports[3]
    second.form(2)
    second.open_trace("t", ranks=32)
    replies = [first.cli("traces t", on=[3, 0] if kit.CONTROL else [3]) for _ in range(10)]
    ranks = [it.json.get("ranks") for it in replies]
    for reply, count in zip(replies, ranks, strict=True):
        is_refused = reply.status != 200 and "another cluster" in reply.cause
        assert count == 32 or (count == 16 if kit.CONTROL else is_refused), reply
    return 32 not in ranks, "no answer from the other cluster", ranks


kit.main(check)
