"""Clients that import, seal, derive and delete traces."""

import random
import time

from cluster import PLAIN_HEADER
from history import count, expect, gist, guarded
from reference import (
    COMMANDS,
    INPUTS,
    QUESTIONS,
    RECORDED,
    RESTEP,
    SAMPLED,
    advice,
    essence,
    report,
)
from tools import NEVER, now, pmap, spawn, unique
from trial import Trace
from wire import batch, chunk, data_of, is_chunk, key_of

from clients.runs import path_of, submit


def bring(t, name, kind):
    """Imports by HTTP in any order, or by one or three commands."""
    trace = t.new_trace(name, kind)
    if kind == SAMPLED or (kind in t.truth.uploads and random.random() < 0.5):
        header, items = t.truth.uploads[kind]
        trace.id = t.cluster.open(name, header)
        t.send(trace, random.sample(items, len(items)), random.choice([60000, 1 << 20]))
        # Otherwise the cluster must seal it.
        if random.random() < 0.5:
            t.call("POST", f"/v1/uploads/{trace.id}/seal", {"keep_failure": True})
    else:
        parts = random.choice([[""], [""], [f"--part {k}/3" for k in range(3)]])
        pmap(lambda part: generate(t, trace, part), parts)
    return t.settle(trace)


def generate(t, trace, flags):
    while not (r := t.cli(f"{COMMANDS[trace.kind]} --name {trace.name} {flags}")).ok:
        error, faults = r.json.get("error") or {}, t.during(r.start, r.end)
        count("imports given again")
        time.sleep(1)
        is_excused = t.excuses(r)
        expect(
            "H8 L4 B3",
            is_excused,
            "an import fails: " + gist(error.get("cause", "")),
            trace,
            r,
            faults,
        )
        if not is_excused and now() - trace.begun > 300:
            return
    expect(
        "H8 L4 L5", r.json["state"] in ("ready", "uploading"), "an import ends in an odd state", r
    )


def import_and_resend(t):
    trace = bring(t, unique("import-"), random.choice(list(INPUTS)))
    submit(t, trace)
    if trace.kind in t.truth.uploads:
        item = random.choice(list(filter(is_chunk, t.truth.uploads[trace.kind][1])))
        path, (rank, number) = f"/v1/uploads/{trace.id}/chunks", key_of(item)
        for _ in range(3):
            if not (r := t.ask("POST", path, batch([item]))).again:
                expect("B1 S3", r.ok, f"a sealed trace refuses its own chunk with {r.status}", r)
            other = chunk(*random.choice([(rank, number), (0, 99)]), b"other")
            if not (r := t.ask("POST", path, batch([other]))).again:
                expect("S4", r.status in (409, 429), "a sealed trace takes other bytes", r)
            if not (r := t.ask("GET", f"{path}/{rank}/{number}")).again:
                expect("S1 S5", r.ok and r.body == data_of(item), "a sealed chunk reads wrongly", r)
    t.delete(trace)


def advise_and_profile(t):
    """On a trace of its own, since other clients delete the runs of theirs."""
    trace = bring(t, unique("advised-"), random.choice([*INPUTS, *[SAMPLED] * 5]))
    t.progress()
    if trace.kind == SAMPLED:
        submit(t, trace)
        for run in [it for it in t.runs if it.trace is trace]:
            for asked in (it for it in t.questions(run) if it.startswith("profile")):
                t.judge(run, asked, t.call("GET", path_of(run, asked), timeout=120))
        t.progress()
    if (r := t.cli(f"advise {trace.name}")).ok:
        expect("X2", advice(r.json) == t.truth.advice[trace.kind], "advice differs", trace, r)
    else:
        expect("H8", t.excuses(r), "a command fails: " + gist(r.body.decode()), r)
    t.delete(trace)


def reuse_names(t):
    """Gives the names x and y to two traces in turn. y is made from x, and may outlive it."""
    kind = ("ocean", "ocean2")[len(t.traces["x"]) % 2]
    x = bring(t, "x", kind)
    submit(t, x)
    y = t.new_trace("y", f"{kind}-restep")
    r = t.insist("/v1/traces/x/restep", {"name": "y", **RESTEP})
    expect("F12 H4", r.ok, "restep fails", r)
    if random.random() < 0.6:
        t.delete(x)
    t.settle(y)
    time.sleep(random.random() * 5)
    submit(t, y)
    expect("F12 S12", y.ready < NEVER, "a derived trace is lost", y)
    t.delete(y)
    if x.deleting == NEVER:
        t.delete(x)


def ask_by_name(t):
    name, asked = random.choice("xxy"), random.choice(QUESTIONS + [""] * 5)
    r = t.ask("GET", f"/v1/runs/{name}/{asked}" if asked else f"/v1/traces/{name}", timeout=8)
    lives = [it for it in t.traces[name] if it.begun < r.end and it.deleted > r.start]
    if r.ok and asked:
        count("answers compared")
        right = [t.truth.answers[it.kind, RECORDED].get(asked) for it in lives]
        expect(
            "B4 Q1 Q3",
            essence(asked, r) in right,
            "a wrong or stale answer by name",
            asked,
            lives,
            r,
        )
    elif r.ok and r.json["state"] == "ready":
        right = [t.truth.reports[it.kind] for it in lives if it.id in (0, r.json["id"])]
        expect("Q3 D6", report(r.json) in right, "a wrong or stale trace", lives, r)
    elif not r.again and r.status not in (429, 500):
        is_steady = any(it.ready < r.start and it.deleting > r.end for it in lives)
        expect(
            "Q2 Q3 Q4",
            not is_steady and r.status in (200, 404, 409),
            f"a ready trace gives {r.status}",
            asked,
            lives,
            r,
        )


def race_a_partial_seal(t):
    """The seal must keep every acknowledged chunk before a rank's first missing one."""
    header, items = t.truth.uploads["solver"]
    trace = Trace(unique("partial-"))
    trace.id = t.cluster.open(trace.name, {**header, "partial": True})
    path = f"/v1/uploads/{trace.id}"
    chunks = sorted(filter(is_chunk, items), key=lambda it: key_of(it)[::-1])
    first, rest = chunks[: header["ranks"]], chunks[header["ranks"] :]
    t.send(trace, first)
    saved = {key_of(it): it for it in first}

    def put(at):
        if t.ask("POST", f"{path}/chunks", batch(rest[at : at + 4]), 3).ok:
            saved.update({key_of(it): it for it in rest[at : at + 4]})

    def seal():
        time.sleep(random.random() * 0.15)
        body = {"cut": True, "keep_failure": True}
        while not t.call("POST", f"{path}/seal", body).json.get("sealed"):
            time.sleep(0.3)

    thread = spawn(guarded, seal)
    pmap(put, range(0, len(rest), 4), 4)
    thread.join()
    due = [it for (rank, n), it in saved.items() if all((rank, k) in saved for k in range(n))]
    it = t.cluster.wait(f"/v1/traces/{trace.name}", 900)
    count("partial seals")
    due_bytes = sum(len(data_of(item)) for item in due)
    expect(
        "S10 B1", it["stored_bytes"] >= due_bytes, "a partial seal left acknowledged chunks out", it
    )
    beyond_a_gap = [item for item in saved.values() if item not in due]
    for item in random.sample(due, 6) + due[-6:] + beyond_a_gap[:3]:
        r = t.call("POST", f"{path}/chunks", batch([item]))
        expect(
            "B1 S3 S10", r.ok, f"a cut trace refuses its own chunk with {r.status}", key_of(item), r
        )
    if it["state"] == "ready" and it["partial"]:
        run = t.cluster.wait(f"/v1/runs/{it['run']}", 900)
        expect("B3 R2", run.get("state") == "published", "a cut trace's run is not published", run)
        r = t.call("GET", f"/v1/runs/{trace.name}/steps", timeout=60)
        expect("Q8", r.json.get("partial") == it["partial"], "an answer lacks the partial label", r)
    t.delete(trace)


def call_late(t):
    """Calls that were held up on their way arrive after the client has gone on."""
    c, name = t.cluster, unique("late-")
    is_dated, version = random.random() < 0.8, c.version
    t.delete(Trace(name, id=c.open(name)))
    body = {"name": name, "header": PLAIN_HEADER}
    r = t.ask("POST", "/v1/uploads", body, 60, version=version if is_dated else None)
    if r.status:
        expect("H6 Q3", not r.ok, "a late call brought a deleted trace back", is_dated, r)
    if not is_dated and not r.again:
        expect("H7", r.status == 400, "a late call with no version does not get 400", r)
    version = random.choice([c.version, None])
    trace = Trace(name, id=c.open(name))
    r = t.ask("DELETE", f"/v1/traces/{name}", version=version)
    if r.status:
        expect("H6" if version else "H7", not r.ok, "a late delete took a newer trace", r)
    t.delete(trace)


def churn(t, mine, names_by_id):
    """Many small commits, so that faults meet snapshots of the catalogue."""
    name = unique("churn-")
    mine.append(Trace(name, id=t.cluster.open(name)))
    expect(
        "M2 M10", names_by_id.setdefault(mine[-1].id, name) == name, "one id for two traces", name
    )
    if len(mine) > 8:
        trace = mine.pop(0)
        if not (r := t.ask("GET", f"/v1/traces/{trace.name}")).again:
            expect("M2 M10", r.json.get("id") == trace.id, "an opened trace is lost", trace, r)
        t.delete(trace)
        if not (r := t.ask("GET", f"/v1/traces/{trace.name}")).again:
            expect("Q3 M10", r.status == 404, "a deleted trace is back", trace, r)
