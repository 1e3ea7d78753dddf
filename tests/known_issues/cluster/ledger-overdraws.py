"""Lost tiles are made again in memory that runs already hold. The control keeps the tiles."""

import shutil

import kit

DEPENDS_ON_TIMING = True
LIMIT_MIB = 540


def check():
    cluster = kit.Cluster(2, f"--threads 4 --memory {LIMIT_MIB}MiB")
    cluster.cli("generate ocean --name t --ranks 32768 --steps 12").must()
    cluster.kill(0, 1)
    for i in range(2) if not kit.CONTROL else []:
        shutil.rmtree(f"{cluster.data(i)}/store/cache")
    cluster.start_all()
    line = "run t --detach --protocol ordered --jitter share=2% --seed"
    for run in [cluster.cli(f"{line} {seed}").must()["run"] for seed in range(6)]:
        assert cluster.cli(f"wait {run}").must()["state"] == "published"
    peak = max(map(cluster.peak_mib, range(2)))
    return peak <= LIMIT_MIB, f"a peak of at most {LIMIT_MIB} MiB", f"{peak} MiB"


kit.main(check)
