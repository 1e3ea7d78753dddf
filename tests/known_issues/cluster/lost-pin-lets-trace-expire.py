"""All three disks go back to before a confirmed pin, and expiry then deletes the trace's events.

Files get their earlier bytes back in place, as from a device's snapshot. The control only restarts.
"""

import os
from pathlib import Path

import kit

DEPENDS_ON_TIMING = True
LIFE_S = 20


def files():
    return [path for path in Path().glob("s?/data/**/*") if path.is_file()]


def snapshot():
    """Each file's bytes, and a hard link that keeps its inode."""
    kept = {path: (Path(f"link{at}"), path.read_bytes()) for at, path in enumerate(files())}
    for path, (link, _) in kept.items():
        os.link(path, link)
    return kept


def roll_back(kept):
    for path in files():
        path.unlink()
    for path, (link, content) in kept.items():
        link.write_bytes(content)
        os.link(link, path)


def check():
    cluster = kit.Cluster(3)
    cluster.cli("generate ring --name t --ranks 4 --steps 3").must()
    assert cluster.healthy()
    cluster.cli(f"retention --events {LIFE_S}s").must()
    cluster.kill(0, 1, 2)
    kept = snapshot()
    cluster.start_all()
    cluster.cli("pin t").must()
    assert cluster.state("t") == "ready", "the trace expired before its pin"
    cluster.kill(0, 1, 2)
    if not kit.CONTROL:
        roll_back(kept)
    cluster.start_all()
    has_expired = kit.until(lambda: cluster.state("t") == "expired", 2 * LIFE_S, pause=0.5)
    return not has_expired, "that the events stay", f"a trace that is {cluster.state('t')}"


kit.main(check)
