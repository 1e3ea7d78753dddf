"""The trials. run.py starts each as a process in namespaces of its own."""

import json
import os
import pickle
import random
import re
import resource
import shutil
import signal
import sys
import time
from contextlib import contextmanager
from pathlib import Path
from types import SimpleNamespace

import history
import nemesis as faults
import reference
import upgrades
from clients import access, admin, chunks, expiry, jobs, planted, runs, traces
from crowd import fill_queue, share_slots
from hardware import FragileCluster
from history import expect
from nemesis import Nemesis
from restores import check_backups
from tools import NEVER, pmap, say, sh, spawn, until
from trial import Trace, Trial


@contextmanager
def stage(options, servers, earlier=None, zones=None):
    """A trial on a new cluster, which has one more server to grow by."""
    truth = pickle.loads((options.folder.parent / "reference/truth.pickle").read_bytes())
    binary, folder = earlier or options.binary, options.folder / "cluster"
    with FragileCluster(binary, folder, servers + 1, tls=True, zones=zones) as c:
        t = Trial(c, list(range(servers)), truth, options.folder)
        c.watch = history.watch
        c.found(t.members)
        t.open_ledger()
        nemesis = Nemesis(t, options.seed)
        yield t, nemesis
        finish(t, nemesis)
    if t.backups:
        check_backups(t)


def load(t):
    pmap(lambda kind: traces.bring(t, kind, kind), reference.INPUTS, 3)
    t.user_token = t.new_token("runner")
    say("loaded")


def start_readers(t):
    """The clients that make no traces."""
    for writer in range(4):
        t.repeat(chunks.upload, 0.04, writer, [])
    for token in ("", "", t.user_token, t.new_token("runner2")):
        t.repeat(runs.run_and_delete, 0.5, token)
    for client, pause_s in [
        (runs.question_without_waiting, 0.07),
        (runs.list_runs, 1),
        (runs.why_by_command, 1.5),
        (runs.export_by_command, 3),
        (runs.export_everything, 5),
        (runs.find_tolerance, 8),
        (runs.diff, 4),
        (runs.check_predictions, 6),
        (access.make_and_revoke, 0.5),
        (access.use_a_recent_token, 0.1),
        (access.outlive_a_token, 3),
        (access.send_bad_input, 4),
        (traces.call_late, 1),
        (admin.read_status, 0.7),
        (admin.read_memory, 1),
    ]:
        t.repeat(client, pause_s)
    t.repeat(admin.back_up, 6, "all")
    t.repeat(admin.back_up, 6, "pruned", "--keep 1")


def start_clients(t):
    start_readers(t)
    groups = {"ana": "sea", "bob": "sea", "eve": "air"}
    t.repeat(
        access.keep_private, 3, *(t.new_token(user, groups=[it]) for user, it in groups.items())
    )
    assert t.call("POST", "/v1/retention", {"user": "frugal", "quota": "1kB"}).ok
    t.repeat(access.exceed_a_quota, 8, t.new_token("frugal"))
    t.repeat(jobs.play, 2, "short-job")
    t.repeat(jobs.play, 6, "long-job")
    t.repeat(traces.churn, 0.1, [], {})
    for _ in range(2):
        t.repeat(traces.ask_by_name, 0.2)
    t.repeat(traces.import_and_resend, 1)
    t.repeat(traces.reuse_names, 0.5)
    t.repeat(traces.race_a_partial_seal, 2)
    t.repeat(traces.advise_and_profile, 3)
    t.repeat(planted.check, 3)
    t.repeat(jobs.be_alerted, 3)


def finish(t, nemesis):
    """Cuts all power and wipes a disk or a zone. Then reads everything back, and deletes it."""
    c, dice = t.cluster, nemesis.dice
    t.stop_clients()
    chunks.check_copies(t)
    admin.back_up_twice(t)
    nemesis.inflict("power all", 0)
    access.check_disks(t, t.user_token)
    nemesis.inflict("wipe zone" if c.zones else "wipe", dice.choice(t.members))
    nemesis.mend()
    c.healthy(60)
    read_back_and_delete(t, dice)

    def files():
        stores = [os.walk(c.data(i) / "store") for i in t.members]
        names = [name for store in stores for _, _, names in store for name in names]
        return [name for name in names if name.endswith((".pack", ".cache"))]

    expect("S12", until(lambda: not files(), 60, 0.5), "deleting everything leaves files", files())
    say("finished")


def read_back_and_delete(t, dice=random):
    pmap(lambda key: chunks.read_back(t, key, is_final=True), t.ledger, 12)
    listed = {it["run"] for it in t.call("GET", "/v1/runs").json["runs"]}
    for run in t.runs:
        expect(
            "Q3 M2",
            (run.id in listed) == (run.gone == NEVER),
            "a run is lost or back at the end",
            run,
        )

    def get(path):
        return t.call("GET", path, timeout=120, patience=120)

    def examine(run):
        for asked in dice.sample(["", *t.questions(run)], 4):
            t.judge(run, asked, r := get(runs.path_of(run, asked)))
            expect("M7 R1", r.ok, "a question fails at the end", run, asked, r)

    left = [run for run in t.runs if run.gone == NEVER and run.published < NEVER]
    pmap(examine, dice.sample(left, min(40, len(left))), 6)
    for name in t.expired:
        expiry.check_summary(t, name, get, "E1 M2")
    for it in get("/v1/traces").json["traces"]:
        t.delete(Trace(it["trace"], id=it["id"]))


def any_faults(options, servers=5):
    with stage(options, servers) as (t, nemesis):
        load(t)
        start_clients(t)
        nemesis.rage(faults.ALL, options.seconds)


def three_servers(options):
    any_faults(options, 3)


def lasting_faults(options):
    with stage(options, 5) as (t, nemesis):
        load(t)
        start_clients(t)
        nemesis.rage([*faults.LASTING, "wipe", "old copy"], options.seconds, lasting=True)


def lost_zones(options):
    with stage(options, 6, zones="abcabca") as (t, nemesis):
        load(t)
        start_clients(t)
        admin.check_voters(t)
        nemesis.rage(faults.ZONES, options.seconds, lasting=True)
        admin.check_voters(t)


def full_queue(options):
    with stage(options, 5) as (t, nemesis):
        load(t)
        share_slots(t)
        fill_queue(t, nemesis)


def expiring_traces(options):
    with stage(options, 5) as (t, nemesis):
        load(t)
        expiry.begin(t)
        start_readers(t)
        for _ in range(4):
            t.repeat(expiry.outlive_a_trace, 1)
        t.repeat(expiry.read_a_summary, 0.5)
        # Ages are by the servers' clocks.
        nemesis.rage([it for it in faults.ALL if it != "clock"], options.seconds)


def rolling_upgrade(options):
    with stage(options, 5) as (t, nemesis):
        load(t)
        start_clients(t)
        wanted = [t.truth.reports["ocean"]], [t.truth.outcomes["ocean", "jitter"]]
        t.repeat(upgrades.never_fail, 0.1, *wanted)
        upgrades.roll(t, nemesis, options.seconds)


def upgrade(options):
    with stage(options, 5, options.earlier) as (t, nemesis):
        earlier = upgrades.EarlierRelease(t)
        earlier.lose_power(t)
        t.cluster.run_release(options.binary)
        nemesis.mend()
        for kind in reference.INPUTS:
            spawn(t.work, earlier.rebuilt, kind)
        t.repeat(earlier.check_run, 1)
        nemesis.rage(["kill", "power", "power all", "pause", "cut"], 15)
        load(t)
        start_clients(t)
        nemesis.rage(faults.ALL, options.seconds - 30)
        t.rest()
        earlier.check_all(t)


def handover(options):
    with stage(options, 5, options.earlier) as (t, nemesis):
        upgrades.hand_over(t, options.binary, lambda: upgrades.replace_all(t, nemesis))
        load(t)
        start_clients(t)
        nemesis.rage(faults.ALL, options.seconds // 3)


def false_replies(options):
    """Tests the audit: it must notice each reply that is falsified before it is judged."""
    lost = b'{"kind":"not_found","cause":"","cure":null,"refusal":null}'
    chunk, run = r"/v1/uploads/\d+/chunks/.*", r"/v1/runs/run-\d+"
    lies = {
        "an acknowledged chunk is not read back: 200": (chunk, 200, rb"(?s)^.", b"??"),
        "an acknowledged chunk is not read back: 404": (chunk, 404, rb"(?s).+", lost),
        "an answer differs: steps": (f"{run}/steps", 200, rb'_ns":[1-9]', rb"\g<0>1"),
        "a run differs from the reference": (run, 200, rb'"digest":"', rb"\g<0>0"),
    }
    untold = dict(lies)

    def falsify(method, path, sent, r):
        for name, (paths, status, true, false) in list(untold.items()):
            fits = (
                method == "GET" and r.ok and re.fullmatch(paths, path) and re.search(true, r.body)
            )
            if fits and untold.pop(name, None):
                r.status, r.body = status, re.sub(true, false, r.body, count=1)
                break
        history.watch(method, path, sent, r)

    with stage(options, 3) as (t, _):
        load(t)
        t.cluster.watch = falsify
        t.repeat(chunks.upload, 0.02, 0, [])
        t.repeat(runs.question, 0.01)
        until(lambda: not untold, 120)
        time.sleep(1)
    assert sorted((what, n) for (_, what), n in history.broken.items()) == sorted(
        (it, 1) for it in lies
    )
    history.broken.clear()
    history.held.clear()


def make_reference(options):
    truth = reference.make(options.binary, options.earlier, options.folder)
    (options.folder / "truth.pickle").write_bytes(pickle.dumps(truth))


SCENES = {
    "faults": any_faults,
    "upgrade": upgrade,
    "rolling": rolling_upgrade,
    "zones": lost_zones,
    "three": three_servers,
    "lasting": lasting_faults,
    "expiry": expiring_traces,
    "queue": full_queue,
    "lies": false_replies,
    "handover": handover,
}


def allow_open_files():
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))


def main():
    options = SimpleNamespace(**json.loads(sys.argv[1]))
    folder = options.folder = Path(options.folder)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    allow_open_files()
    sh("ip", "link", "set", "lo", "up")
    history.guarded({**SCENES, "reference": make_reference}[folder.name], options)
    for log in folder.glob("*/server*.log"):
        panics = [
            line for line in log.read_text(errors="replace").split("\n") if "panicked" in line
        ]
        expect("R2", not panics, "a server panicked", log, panics)
    history.save(folder)
    if not history.broken:
        for data in [folder / "backup", *folder.glob("*/disk*/data")]:
            shutil.rmtree(data, ignore_errors=True)
    # After an error, clients may still be calling servers that are gone.
    os._exit(0)


if __name__ == "__main__":
    main()
