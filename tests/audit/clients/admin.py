"""An operator, who reads the status and takes backups."""

import contextlib
import re
from collections import Counter
from pathlib import Path

from history import count, counts, expect


def read_status(t):
    before = dict(t.dead_since)
    r = t.ask("GET", "/v1/cluster", timeout=6)
    if not r.ok:
        return
    dead = {i: since for i, since in before.items() if t.dead_since.get(i) == since}
    it = r.json
    expect("O11", it["healthy"] == (not it["problems"]), "healthy with problems", r)
    if dead and len(t.members) == 3 == len({server["machine"] for server in it["servers"]}):
        expect("S8", it["under_replicated"], "no copy is missing with one of three dead", dead, it)
    for server in it["servers"]:
        if r.start - dead.get(t.cluster.index(server["address"]), r.start) > 40:
            expect("M3", not server["alive"], "a dead server counts as up", server)


def check_voters(t):
    voters = Counter(
        it["zone"] for it in t.call("GET", "/v1/cluster").json["servers"] if it["voter"]
    )
    expect(
        "Z1",
        2 * max(voters.values()) < sum(voters.values()),
        "a zone has half of the voters",
        voters,
    )


def read_memory(t):
    for process in filter(None, list(t.cluster.processes)):
        with contextlib.suppress(OSError):
            if found := re.search(
                r"VmHWM:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text()
            ):
                peak_mib = int(found[1]) >> 10
                expect("C8", peak_mib <= t.cluster.memory_mib, "a server passed --memory", peak_mib)
                counts["peak MiB"] = max(counts["peak MiB"], peak_mib)


def back_up(t, place, flags=""):
    r = t.cli(f"backup {t.folder}/backup/{place} {flags}")
    if r.ok:
        count("backups")
        t.backups[place].append(r)
    is_excused = r.status == 1 and t.during(r.start - 10, r.end)
    expect("N6", r.ok or is_excused, "a backup fails with no fault", r)


def back_up_twice(t):
    """Once the clients have stopped, only summaries may still be written in between."""
    _, r = (t.cli(f"backup {t.folder}/backup/all") for _ in range(2))
    is_slight = r.ok and 100 * r.json["copied_bytes"] < r.json["bytes"]
    expect("N9", is_slight, "a backup copies what has not changed", r)
