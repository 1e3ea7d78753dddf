"""A client that plays a running job, watches it, and takes snapshots of it."""

import json
import random
import re
import time

from history import count, expect, gist, guarded
from reference import FAULTS, RECORDED, STALLS
from tools import NEVER, spawn, unique
from trial import Trace

from clients.runs import path_of, submit


def play(t, kind):
    job = t.new_trace(unique("job-"), kind)
    job.id = t.cluster.open(job.name, t.truth.uploads[kind][0])
    *waves, end = t.truth.waves(kind)
    snapshots = []
    for done, wave in enumerate(waves, 1):
        if t.stop.is_set():
            t.send(job, wave)
            continue
        sender = spawn(guarded, t.send, job, random.sample(wave, len(wave)), len(wave) * 200)
        if done > 1 and random.random() < 0.15:
            race(t, job, done)
        sender.join()
        if random.random() < 0.3:
            watch(t, job, done)
        if random.random() < (0.6 if len(waves) - done < 5 else 0.15):
            snapshot = t.new_trace(unique("snapshot-"), f"{kind}-{done}")
            if take(t, job, snapshot):
                snapshots.append(t.settle(snapshot, "V1 V2 D6"))
        t.progress()
    if random.random() < 0.7:
        t.send(job, end)
        examine(t, t.settle(job, "V4 D6 S9"))
    t.delete(job)
    for snapshot in snapshots:
        examine(t, t.settle(snapshot, "V2 S12"))
    # One of each small job stays, for backups and the last checks.
    for snapshot in snapshots[kind == "short-job" :]:
        t.delete(snapshot)


def take(t, job, snapshot):
    path, body = f"/v1/traces/{job.name}/snapshots", {"name": snapshot.name, "key": unique()}
    r = t.insist(path, body)
    count("snapshots")
    if not expect("V1 H4", r.ok, f"a snapshot is refused with {r.status}", job, r):
        return False
    if not (repeat := t.ask("POST", path, body)).again:
        expect("H4", repeat.json.get("id") == r.json["id"], "a key made two snapshots", r, repeat)
    return True


def examine(t, trace):
    if trace.ready < NEVER:
        run = next(it for it in t.runs if it.trace is trace and it.request == RECORDED)
        for asked in ["diagnose", *random.sample(t.questions(run), 2)]:
            t.judge(run, asked, t.call("GET", path_of(run, asked), timeout=120))
        it = t.call("GET", path_of(run, "")).json
        count("builds that went on from a snapshot", it["simulated_events"] < it["events"])
        submit(t, trace)
    t.progress()


def race(t, job, done):
    """A snapshot that is taken while a wave arrives has the steps of a moment in between."""
    snapshot = Trace(unique("racing-"))
    if take(t, job, snapshot):
        t.cluster.wait(f"/v1/runs/{t.built(snapshot)['run']}", 900)
        steps = t.steps(snapshot.name)
        least, most = (t.truth.steps[f"{job.kind}-{it}"] for it in (done - 1, done))
        is_between = len(steps) >= len(least) and steps == most[: len(steps)]
        expect("V1", is_between, "a snapshot has other steps than were uploaded", job, done, steps)
        t.delete(snapshot)


def watch(t, job, done):
    r = t.ask("GET", f"/v1/traces/{job.name}/watch?wait_ms=3000", timeout=20)
    if r.again or (r.status == 429 and t.was_full(r)):
        return
    if not expect("V3", r.ok and r.json["state"] != "ended", "a running job cannot be watched", r):
        return
    lengths = {step: length for step, _, length in t.truth.steps[job.kind]}
    last_step = t.truth.steps[f"{job.kind}-{done}"][-1][0]
    for span in (r.json["trend"] or {}).get("history", []):
        steps = range(span["first_step"], span["last_step"] + 1)
        mean_ns = sum(lengths[step] for step in steps) / len(steps)
        is_true = steps[-1] <= last_step and abs(span["mean_step_ns"] - mean_ns) < 1
        expect("V3", is_true, "watch gives steps that the job did not have", job, span, mean_ns)
    expect("V5", not r.json["snapshot"], "a plain job is watched in snapshots", r)
    if judged := (r.json["trend"] or {}).get("judged"):
        steps = range(judged["first_step"], judged["last_step"] + 1)
        wanted = {it for it in STALLS.items() if it[0] in steps}
        expect("K6", faults_of(r.json) == wanted, "watch misses the planted stall", job, r.json)
    if (r := t.ask("GET", "/metrics", timeout=20)).ok:
        gauge = rf'\nripplecast_job_state{{trace="{job.name}",state="(\w+)"}} 1'
        states = re.findall(gauge, r.body.decode())
        if job.name in r.body.decode():
            expect("V7", states in (["running"], ["silent"]), "a job's gauge is wrong", states)


def faults_of(look):
    return {(it["first_step"], *it["ranks"]) for it in look["findings"] if it["kind"] in FAULTS}


def be_alerted(t):
    """A job has one fault, so its watcher's command must run once."""
    job = Trace(unique("alerting-"))
    job.id = t.cluster.open(job.name, t.truth.uploads["short-job"][0])
    alerts, ends = t.folder / f"{job.name}.alerts", []
    alerts.touch()
    words = f"watch {job.name} --on fault --exec 'cat >> {alerts}'"
    watcher = spawn(lambda: ends.append(t.cli(words)))
    for wave in t.truth.waves("short-job"):
        t.send(job, wave)
        t.progress()
        time.sleep(0 if t.stop.is_set() else 2)
    watcher.join()
    if ends[0].ok:
        found = [faults_of(json.loads(line)) for line in alerts.read_text().splitlines()]
        expect("V6", found == [{(3, 7)}], f"{len(found)} alerts for one stall", job, found)
    else:
        expect("H8", t.excuses(ends[0]), "watch fails: " + gist(ends[0].body.decode()[-300:]), ends)
    alerts.unlink()
    t.delete(job)
