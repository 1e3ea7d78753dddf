"""Restores backups that were taken under load, and recovers a cluster that lost its majority."""

import random
import time

from clients import chunks, expiry, runs
from cluster import Cluster
from history import count, expect, watch
from reference import JITTER, essence, outcome, report
from tools import pmap, say


def check_backups(t):
    """Restores the one that `--keep` left on two servers, and one that met faults on three."""
    assert len(t.backups) == 2, "too few backups were taken"
    binary, url = t.cluster.binary, t.folder / "backup/pruned"
    for later in t.backups["all"][1:] + t.backups["pruned"][1:]:
        is_incremental = later.json["copied_bytes"] < later.json["bytes"]
        expect("N9", is_incremental, "a backup copies everything again", later)
    with Cluster(binary, t.folder / "last", 2, tls=True, watch=watch) as c:
        pmap(c.start, [0, 1])
        refuse_damage(c, url)
        if not (r := c.init([0, 1], f"--from {url}", timeout=random.uniform(0.2, 1.5))).status:
            count("restores that were killed and resumed")
            r = c.init([0, 1], f"--from {url}")
        if expect("N8", r.ok, "a restore fails", r):
            check_contents(t, c, t.backups["pruned"][-1], "N5", t.cluster.token)

    url = t.folder / "backup/all"
    worst = max(reversed(t.backups["all"]), key=lambda it: len(t.during(it.start, it.end)))
    say("restoring", worst, "which met", t.during(worst.start, worst.end))
    with Cluster(binary, t.folder / "worst", 3, watch=watch) as c:
        c.found([0, 1, 2])
        r = c.init([0, 1, 2], f"--from {url} --backup {worst.json['backup']}")
        if expect("N8", r.ok, "a restore fails", r):
            check_contents(t, c, worst, "N5", t.user_token)
            recover(t, c, worst)


def refuse_damage(c, url):
    """With one bit of each bundle flipped, and then with none there."""
    bundles = {path: path.read_bytes() for path in url.glob("bundles/*/*")}
    for is_missing in (False, True):
        for path, data in bundles.items():
            if is_missing:
                path.unlink()
            elif data:
                path.write_bytes(data[:-1] + bytes([data[-1] ^ 1]))
        for r in (c.cli(f"backup {url} --check"), c.init([0, 1], f"--from {url}")):
            expect(
                "N7", r.status == 1 and b"bundles/" in r.body, "a damaged backup is not refused", r
            )
    for path, data in bundles.items():
        path.write_bytes(data)


def check_contents(t, c, backup, promise, foreign_token):
    listed = {it["run"]: it for it in c.call("GET", "/v1/runs").json["runs"]}

    def check_chunk(key):
        entry, r = t.ledger[key], c.call("GET", chunks.path_of(key))
        if due := [data for data, saved in entry.saved.items() if saved < backup.start]:
            count("chunks restored")
            expect(
                promise, r.ok and r.body in due, "a chunk from before the backup is lost", key, r
            )
        else:
            is_sound = r.status == 404 or (r.ok and r.body in (entry.saved or entry.sent))
            expect(promise, is_sound, "a restored chunk has other bytes", key, r)

    def check_run(run):
        if run.gone < backup.start:
            expect(promise, run.id not in listed, "a deleted run is restored", run)
        elif run.known < backup.start and run.doomed > backup.end:
            expect(promise, run.id in listed, "a run is not restored", run)
        if run.id not in listed:
            return
        if run.published < backup.start:
            expect(
                promise, listed[run.id]["state"] == "published", "a run is no longer published", run
            )
        it, key = c.wait(f"/v1/runs/{run.id}"), (run.trace.kind, run.request)
        if it.get("state") == "cancelled" and run.cancelling < backup.end:
            return
        count("runs restored")
        if expect(
            f"{promise} N8", outcome(it) == t.truth.outcomes[key], "a restored run differs", run, it
        ):
            for asked in random.sample(t.questions(run), 2):
                r = c.call("GET", runs.path_of(run, asked))
                count("answers after a restore")
                is_same = r.ok and essence(asked, r) == t.truth.answers[key][asked]
                expect(f"{promise} N8", is_same, "a restored answer differs", run, asked, r)

    pmap(check_chunk, t.ledger, 6)
    pmap(check_run, t.runs, 4)
    for trace in (it for lives in t.traces.values() for it in lives):
        if trace.ready < backup.start and trace.deleting > backup.end:
            it = c.wait(f"/v1/traces/{trace.name}")
            promises = promise + " V2" * trace.name.startswith("snapshot-")
            expect(
                promises,
                report(it) == t.truth.reports[trace.kind],
                "a restored trace differs",
                trace,
                it,
            )
    for name, expired in t.expired.items():
        if expired < backup.start:
            expiry.check_summary(t, name, lambda path: c.call("GET", path), f"{promise} E5")
            expect("E5", c.wait("/v1/traces/ocean")["pinned"], "a pin is not restored")

    it = c.run("ocean", scenario=JITTER, fresh=True)
    is_new = it["run"] not in t.runs_by_id and it["run"] not in listed
    expect(
        "N4",
        is_new and outcome(it) == t.truth.outcomes["ocean", "jitter"],
        "a new run is wrong, or takes a used name",
        it,
    )
    r = c.call("GET", "/v1/traces", token=foreign_token)
    expect("N2", r.status == 401, "another cluster's token works", r)


def recover(t, c, backup):
    """Destroys two servers of three, and goes on from the third."""
    if not expect("S7", c.healthy(90), "the restored cluster does not heal", c.status()):
        return
    token = c.call("POST", "/v1/tokens", {"user": "before"}).json["token"]
    cluster_id = c.call("GET", "/v1/cluster").json["cluster"]
    r = c.cli("cluster recover")
    expect("N3", r.status == 1, "a recovery beside a majority", r)
    r = c.cli("cluster init")
    expect("N1", r.status == 1, "a cluster is founded twice", r)
    pmap(c.wipe, [0, 1])
    count("faults", 2)
    time.sleep(8)
    r = c.ask(2, "GET", "/v1/traces")
    expect("N1", r.status == 503, "a survivor answers without a majority", r)
    r = c.cli(f"cluster recover {c.address(2)}", [2])
    if not expect("N3", r.ok, "a recovery fails", r):
        return
    pmap(c.start, [0, 1])
    pmap(c.ready, [0, 1])
    status = c.call("GET", "/v1/cluster").json
    expect("N1", status["cluster"] != cluster_id, "a recovered cluster keeps its id")
    r = c.cli(
        "cluster forget " + " ".join(str(it["id"]) for it in status["servers"] if not it["alive"])
    )
    expect("O10", r.ok, "forget fails", r)
    check_contents(t, c, backup, "N3", token)
