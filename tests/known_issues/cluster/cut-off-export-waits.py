"""The server that sends an export is cut off from the others, and falls silent.

The client knows all four servers. The control kills that one instead.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import kit

DEPENDS_ON_TIMING = True


def written():
    with suppress(OSError):
        return sum(it.stat().st_size for it in os.scandir("out"))
    return 0


def check():
    cluster = kit.Cluster(flags="--threads 2 --memory 1GiB")
    for i in range(4):
        cluster.address(i)
    cluster.firewall()
    cluster.form(4)
    cluster.cli("generate ocean --ranks 1024 --steps 60 --name t").must()
    assert cluster.healthy()
    os.mkdir("out")
    for i in range(4):
        with ThreadPoolExecutor() as pool:
            servers = [(i + j) % 4 for j in range(4)]
            export = pool.submit(cluster.cli, "export t --output out/t.csv", servers)
            assert kit.until(lambda: written() > 20 << 20, 60, 0.005)
            cluster.kill(i) if kit.CONTROL else cluster.firewall(cut_off=i)
            silence, size, since = 0, 0, time.monotonic()
            while not export.done():
                if written() != size:
                    size, since = written(), time.monotonic()
                silence = max(silence, time.monotonic() - since)
                time.sleep(0.1)
            export.result().must()
        if silence > 15:
            break
        os.remove("out/t.csv")
        cluster.start(i) if kit.CONTROL else cluster.firewall()
        assert cluster.healthy()
    return silence <= 15, "the export to go on within about 10 s", f"{silence:.0f} s of silence"


kit.main(check, namespaces=True)
