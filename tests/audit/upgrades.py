"""The upgrade from an earlier release, and that of one server at a time to the next."""

import os
import random
import signal
import threading
import time

from clients import access, chunks, jobs, planted, runs, traces
from history import count, expect, record
from reference import CSV, FEW, INPUTS, RECORDED, REQUESTS, outcome, report, step_times
from tools import now, pmap, spawn, unique, until
from trial import LEDGER_RANKS

JITTER_FLAGS = "--jitter share=2% --seed 7"
SUMMARY = ("run", "state", "digest", "total_ns", "step_times", "events")


class EarlierRelease:
    """Makes traces and runs under the earlier release, and checks them later."""

    def __init__(self, t):
        c = self.cluster = t.cluster
        self.token, self.runs = t.new_token("earlier"), []
        self.release = t.call("GET", "/v1/cluster").json["release"]
        for kind, words in INPUTS.items():
            name = f"earlier-{kind}"
            assert c.cli(f"{words} --name {name}").ok
            for request in [*FEW[:3], "seeds"]:
                run = (
                    c.wait(f"/v1/runs/{name}")
                    if request == RECORDED
                    else c.run(name, **REQUESTS[request])
                )
                rows = t.call("GET", f"/v1/runs/{run['run']}/{CSV}", timeout=120)
                assert rows.ok, rows
                self.runs.append((run, request, t.steps(run["run"]), rows.body))
        self.submits = []

    def lose_power(self, t):
        """Amid uploads, and with runs queued."""
        c = self.cluster

        def upload():
            for number in range(8_000_000, 9_000_000):
                key = random.choice(t.open_traces), random.randrange(LEDGER_RANKS), number
                chunks.put(t, key, os.urandom(2000))
                if not c.running():
                    return

        def submit(name):
            body = {"trace": name, **REQUESTS["seeds"], "fresh": True, "key": unique()}
            return body, t.call("POST", "/v1/runs", body).json["run"]

        uploader = spawn(upload)
        assert until(lambda: len(t.ledger) > 300, 120)
        self.submits = pmap(submit, [f"earlier-{kind}" for kind in INPUTS] * 3, 21)
        c.cut_power(*t.members)
        uploader.join()

    def rebuilt(self, t, kind):
        """Waits for a trace to be built again, and then has it used like any other."""
        name = f"earlier-{kind}"
        until(lambda: t.cli(f"wait {name}").ok, 600, 1)
        trace = t.settle(t.new_trace(name, name), "O1 D6")
        t.repeat(runs.submit, 6, trace, self.token)

    def check_run(self, t, which=None):
        run, _, steps, rows = which or random.choice(self.runs)

        def get(tail):
            return t.call("GET", f"/v1/runs/{run['run']}{tail}", token=self.token, timeout=120)

        r = get("")
        expect(
            "O2 O3",
            all(r.json.get(key) == run[key] for key in SUMMARY),
            "an earlier run has changed",
            run,
            r,
        )
        r = get("/steps")
        expect("O2", r.ok and step_times(r.json) == steps, "an earlier run's steps differ", run, r)
        r = get(f"/{CSV}")
        count("earlier runs' details that are " + ("given" if r.ok else "refused"))
        is_true = r.body == rows if r.ok else b"`ripplecast " in r.body and r.status == 409
        if not (r.status == 429 and t.was_full(r)):
            expect("O2 B4", is_true, "an earlier run gives other events, or no cure", run, r)

    def check_all(self, t):
        pmap(lambda it: self.check_run(t, it), self.runs, 4)
        before = {
            run["trace"]: run["digest"] for run, request, *_ in self.runs if request == "seeds"
        }
        for body, run in self.submits:
            r = t.call("POST", "/v1/runs", body)
            expect("O3 R5", r.json.get("run") == run, "a key is forgotten in an upgrade", body, r)
            it, name = self.cluster.wait(f"/v1/runs/{run}"), body["trace"]
            # It may have ended just before the power did, or have stood in for a cancelled one.
            if run not in t.runs_by_id:
                is_right = (
                    outcome(it) == t.truth.outcomes[name, "seeds"] or it["digest"] == before[name]
                )
                expect("O3 D1", is_right, "a run that was queued at the upgrade differs", it)


def hand_over(t, binary, replace_servers):
    """Loads a cluster of the earlier release while `replace_servers` runs. No call may fail."""
    earlier = EarlierRelease(t)
    # The manual has users get the new command first.
    t.cluster.binary = binary
    reports, outcomes = [t.truth.reports["ocean"]], [t.truth.outcomes["ocean", "jitter"]]
    reports.append(report(t.cli(f"{INPUTS['ocean']} --name before").json))
    outcomes.append(outcome(t.cli(f"run before {JITTER_FLAGS}").json))
    for writer in range(4, 8):
        t.repeat(chunks.upload, 0.04, writer, [])
    for _ in range(2):
        t.repeat(never_fail, 0.1, reports, outcomes)
        t.repeat(planted.check, 0.1, False)
        t.repeat(earlier.check_run, 0.5)
    t.repeat(traces.churn, 0.1, [], {})
    t.repeat(traces.call_late, 1)
    t.repeat(access.make_and_revoke, 0.5)
    t.repeat(jobs.be_alerted, 1)
    replace_servers()
    t.stop_clients()
    t.stop = threading.Event()
    check_release(t, {earlier.release})
    pmap(lambda kind: earlier.rebuilt(t, kind), INPUTS)
    earlier.check_all(t)


def replace_all(t, nemesis):
    """Tries the new binary on one server and goes back, and then gives it to all in turn."""
    c, order = t.cluster, nemesis.dice.sample(t.members, len(t.members))
    for i, binary in [(order[-1], c.binary), (order[-1], c.server_binaries[0])] + [
        (i, c.binary) for i in order
    ]:
        time.sleep(8)
        c.server_binaries[i] = binary
        replace(t, nemesis, i, 0)
    c.run_release(c.binary)
    time.sleep(20)


def check_release(t, earlier_releases):
    status = t.call("GET", "/v1/cluster").json
    found = {it["release"] for it in status["servers"] if it["alive"]}
    is_done = len(found) == 1 and not found & earlier_releases
    expect("O13", is_done, "servers are not all upgraded", found)
    earlier_releases.update(found)


def replace(t, nemesis, i, releases_later):
    """Restarts a server as the manual says. It may pose as a later release."""
    record(upgrade=i, releases_later=releases_later)
    count("servers upgraded")
    nemesis.kill(i, how=signal.SIGTERM)
    t.cluster.variables[i]["RIPPLECAST_TEST_RELEASES_LATER"] = str(releases_later)
    nemesis.start(i)
    is_healthy = t.cluster.ready(i, 150) and until(lambda: t.cluster.status().get("healthy"), 150)
    expect("O13", is_healthy, "an upgraded server does not get healthy", i, t.cluster.status())


def never_fail(t, reports, outcomes):
    """Commands of a user who knows nothing of the upgrade. Each release may answer its own way."""
    name = unique("rolling-")
    for words, summary, wanted in [
        (f"{INPUTS['ocean']} --name {name}", report, reports),
        (f"run {name} {JITTER_FLAGS}", outcome, outcomes),
        (f"why {name} --step 3", lambda it: it["origin"]["rank"], [7]),
        (f"delete {name}", bool, [True]),
    ]:
        r = t.cli(words)
        if not r.ok and t.faults:
            return
        expect("O13", r.ok and summary(r.json) in wanted, "a command fails in an upgrade", words, r)


def roll(t, nemesis, seconds):
    """Tries one server and goes back, upgrades all, and then does so again amid faults."""
    start, order = now(), nemesis.dice.sample(t.members, len(t.members))
    releases = {t.call("GET", "/v1/cluster").json["release"]}

    for i, releases_later in [(order[-1], 1), (order[-1], 0)] + [(i, 1) for i in order]:
        replace(t, nemesis, i, releases_later)
        time.sleep(5)
    t.rest()
    check_release(t, releases)
    each_s = max(5, (start + seconds - now()) / len(order))
    for i in order:
        replace(t, nemesis, i, 2)
        nemesis.rage(["kill", "pause", "cut", "power", "wipe", "no cache", "power all"], each_s)
    t.rest()
    check_release(t, releases)
