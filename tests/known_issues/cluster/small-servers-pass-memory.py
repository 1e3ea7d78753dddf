"""Servers with `--memory 512MiB` take more under a mix of small requests."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

import kit

DEPENDS_ON_TIMING = True
JOBS = [
    "ocean --ranks 512 --steps 24",
    "ocean --ranks 192 --steps 260",
    "ring --ranks 4096 --steps 30",
    "hotspot --ranks 40 --steps 1200",
    "split-uncut --ranks 128 --steps 10",
]


def check():
    cluster = kit.Cluster(3, "--threads 2 --memory 512MiB")
    for at, job in enumerate(JOBS):
        cluster.cli(f"generate {job} --stall rank=7,step=3,for=300ms --name t{at}").must()
    end = time.monotonic() + 45

    def peak():
        return max(map(cluster.peak_mib, range(3)))

    def client(seed):
        dice = random.Random(seed)
        while time.monotonic() < end and peak() <= 512:
            trace = f"t{dice.randrange(len(JOBS))}"
            run = cluster.cli(f"run {trace} --slow-compute rank=3,by={dice.randrange(1, 90)}%")
            for question in "diagnose", "why?step=3", "waits":
                cluster.call("GET", f"/v1/runs/{run.json.get('run')}/{question}")
            for line in (
                f"restep {trace} --name r",
                "diff t0 r",
                "export -o /dev/null r",
                "delete r",
            ):
                cluster.cli(f"{line}{seed}")

    with ThreadPoolExecutor(10) as pool:
        list(pool.map(client, range(0 if kit.CONTROL else 10)))
    return peak() <= 512, "at most 512 MiB", f"{peak()} MiB"


kit.main(check)
