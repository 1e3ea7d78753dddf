"""One real folder, two untouched backups and two tried ones must all answer 503, by the manual.

In the control a second real folder is in the place of one of the untouched.
"""

import shutil

import kit

DEPENDS_ON_TIMING = True
ALL = range(5)


def check():
    cluster = kit.Cluster(5)

    def save(name):
        cluster.stop(*ALL)
        for i in ALL:
            shutil.copytree(cluster.data(i), f"{name}{i}")

    def start_from(*names):
        for i, name in enumerate(names):
            cluster.wipe(i)
            shutil.copytree(f"{name}{i}", cluster.data(i))
        for i in ALL:
            cluster.start(i)

    def look():
        return [cluster.ask(i, "GET", "/v1/traces/real").status for i in ALL]

    cluster.open_trace("early")
    save("backup")
    cluster.start_all()
    cluster.open_trace("real")
    save("real")
    start_from(*["backup"] * 5)
    cluster.open_trace("tried")
    for _ in range(2):
        cluster.stop(*ALL)
        cluster.start_all()
    save("tried")
    start_from("real", "real" if kit.CONTROL else "backup", "backup", "tried", "tried")
    kit.until(lambda: 404 in look(), 12)
    got = look()
    return 404 not in got, "503 or the confirmed trace", got


kit.main(check)
