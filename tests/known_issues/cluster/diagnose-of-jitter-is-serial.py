"""Under periodic jitter, the servers take turns at a diagnosis, so more of them do not shorten it.

It counts the servers that are ready to run, which holds on any number of cores. The control's
jitter is random.
"""

import statistics
import time
from concurrent.futures import ThreadPoolExecutor

import kit

DEPENDS_ON_TIMING = True
SERVERS = 8


def check():
    cluster = kit.Cluster(SERVERS)
    stall = "--stall rank=77,step=100,for=300ms"
    cluster.cli(f"generate ocean --name t --ranks 1024 --steps 400 {stall}").must()
    cluster.cli("diagnose t").must()
    noise = "share=2%" if kit.CONTROL else "detour=50us,period=1ms"
    run = cluster.cli(f"run t --jitter node=17,{noise}").must()["run"]
    counts = []
    with ThreadPoolExecutor(1) as pool:
        diagnosis = pool.submit(cluster.cli, f"diagnose {run}")
        while not diagnosis.done():
            counts.append(sum(map(cluster.is_busy, range(SERVERS))))
            time.sleep(0.02)
    diagnosis.result().must()
    busy = statistics.median(counts)
    return busy >= SERVERS / 2, "most servers at work at once", f"{busy} in {len(counts)} looks"


kit.main(check)
