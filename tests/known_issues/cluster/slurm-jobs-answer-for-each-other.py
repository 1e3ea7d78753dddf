"""Two clusters share a secret, and the second takes the address of a server that the first drained.

A client of the first that still lists that address gets the second's trace. In the control each
cluster has an access folder of its own.
"""

import kit

DEPENDS_ON_TIMING = True


def check():
    for folder in "access", "other":
        kit.cli(f"access setup --dir {folder} --hosts 127.0.0.1").must()
    first = kit.Cluster(4, name="first", access="access")
    first.open_trace("t", ranks=16)
    first.cli(f"cluster drain {first.address(3)}").must()
    first.processes[3].wait(60)
    second = kit.Cluster(name="second", access="other" if kit.CONTROL else "access")
    second.ports[1] = first.ports[3]
    second.form(2)
    second.open_trace("t", ranks=32)
    replies = [first.cli("traces t", on=[3, 0]) for _ in range(10)]
    wrong = sum(it.json.get("ranks") == 32 for it in replies)
    return not wrong, "no answer from the other cluster", f"{wrong} of 10"


kit.main(check)
