"""A client whose traces expire. All that other clients use must be pinned or open."""

import random
import time

from history import count, expect
from reference import INPUTS, JITTER, QUESTIONS, RECORDED, causes, essence, report
from tools import now, unique
from trial import Trace

EVENTS_S, WHAT_IFS_S = 12, 4
POLICY = {"events": f"{EVENTS_S}s", "what_ifs": f"{WHAT_IFS_S}s"}


def begin(t):
    for name in INPUTS:
        assert t.call("POST", f"/v1/traces/{name}/pin").ok
    assert t.call("POST", "/v1/retention", POLICY).ok


def outlive_a_trace(t):
    trace, (header, items) = Trace(unique("brief-"), "ocean"), t.truth.uploads["ocean"]
    trace.id = t.cluster.open(trace.name, header)
    t.send(trace, items[:-1])
    # Time in which it is open must not count.
    time.sleep(random.choice([0, 0, EVENTS_S]))
    whole = now()
    t.send(trace, items[-1:])
    runs = [t.built(trace)["run"]]
    t.cluster.wait(f"/v1/runs/{runs[0]}", 900)
    what_if = t.call("POST", "/v1/runs", {"trace": trace.name, "scenario": JITTER, "key": unique()})
    runs.append(what_if.json.get("run"))
    t.progress()
    while (r := t.ask("GET", f"/v1/traces/{trace.name}")).json.get("state") != "expired":
        if not expect("E1", r.ok or r.again, "a trace is lost before it expires", trace, r):
            return
        question(t, trace, whole)
        # An admin lets expiry go on after a power loss.
        if (shown := t.ask("GET", "/v1/retention")).ok and shown.json.get("held"):
            count("holds ended")
            t.call("POST", "/v1/retention", POLICY)
        if what_if.ok and not (r := t.ask("GET", f"/v1/runs/{runs[1]}")).again:
            is_due = r.end > what_if.first_start + WHAT_IFS_S - 1
            expect("E2", r.ok or is_due, "a what-if expires early", what_if, r)
        time.sleep(0.7)
    expect("E2", r.end > whole + EVENTS_S - 1, "a trace expires early", trace, whole, r)
    t.expired[trace.name] = r.end
    count("traces expired")
    for run in filter(None, runs):
        r = t.call("GET", f"/v1/runs/{run}")
        expect("E1", r.status == 404, "a run outlives its trace's events", r)


def question(t, trace, whole):
    """A question that races the expiry gets its whole answer or a refusal."""
    truth = t.truth.answers[trace.kind, RECORDED]
    asked = random.choice([it for it in QUESTIONS if it in truth])
    r = t.ask("GET", f"/v1/runs/{trace.name}/{asked}", timeout=20)
    if r.ok:
        count("answers compared")
        expect(
            "B4 Q4",
            essence(asked, r) == truth[asked],
            "an answer differs near its expiry",
            asked,
            r,
        )
    elif not r.again:
        is_due = r.status in (404, 409) and r.end > whole + EVENTS_S - 1
        expect("E2 Q4", is_due, "a question fails before the expiry", asked, r)


def check_summary(t, name, call, promises):
    """`call` may give up, and then returns None."""
    if r := call(f"/v1/traces/{name}"):
        expect(
            promises,
            report(r.json) == t.truth.reports["expired"],
            "an expired trace has changed",
            r,
        )
    if r := call(f"/v1/diff?old={name}&new=ocean2"):
        expect(
            promises,
            causes(r.json) == t.truth.diffs["expired"],
            "an expired trace's diff differs",
            name,
            r,
        )


def read_a_summary(t):
    def once(path):
        r = t.ask("GET", path, timeout=30)
        return None if r.again else r

    if t.expired:
        check_summary(t, random.choice(list(t.expired)), once, "E1 Q3")
        for name, state in (("ocean", "ready"), ("ledger0", "uploading")):
            if r := once(f"/v1/traces/{name}"):
                expect("E3", r.json.get("state") == state, "a pinned or open trace has expired", r)
