"""Small servers have lost their caches, and their disks are full. The control leaves room."""

import shutil

import kit

DEPENDS_ON_TIMING = True


def check():
    for i in range(3):
        kit.mount("-t tmpfs -o size=200m none", f"s{i}")
    cluster = kit.Cluster(3, "--threads 2 --memory 160MiB")
    cluster.cli("generate split --ranks 1024 --steps 20 --name t").must()
    cluster.cli("wait t").must()
    assert cluster.healthy()
    cluster.kill(0, 1, 2)
    for i in range(3):
        shutil.rmtree(f"{cluster.data(i)}/store/cache")
        if not kit.CONTROL:
            kit.fill(cluster.disk(i))
    cluster.start_all()
    got = cluster.call("GET", "/v1/runs/t/why?step=5&rank=3", patience=90)
    assert got.status in (200, 429), got
    return got.status == 200, "an answer", got


kit.main(check, namespaces=True)
