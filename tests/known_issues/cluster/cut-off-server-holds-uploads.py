"""One of 24 servers is cut off from the others, and takes 4 s to refuse an upload of 2 MiB.

The control's upload is small.
"""

import time

import kit

DEPENDS_ON_TIMING = True
SERVERS = 24


def check():
    cluster = kit.Cluster(flags="--threads 1 --memory 600MiB")
    for i in range(SERVERS):
        cluster.address(i)
    cluster.firewall()
    cluster.form(SERVERS)
    trace = cluster.open_trace("t")
    alone = next(i for i in range(SERVERS) if not cluster.member(i)["voter"])
    cluster.upload(trace, {0: b"chunk"}, on=[alone]).must()
    cluster.firewall(cut_off=alone)

    def seconds_to_refuse(rank):
        chunk, begun = bytes(100 if kit.CONTROL else 2 << 20), time.monotonic()
        reply = cluster.upload(trace, {rank: chunk}, patience=0, on=[alone])
        assert reply.status == 503, reply
        return time.monotonic() - begun

    seconds = min(map(seconds_to_refuse, (1, 2)))
    return seconds < 3, "503 within 2 s", f"503 after {seconds:.1f} s"


kit.main(check, namespaces=True)
