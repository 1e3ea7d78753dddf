"""Clients that make, cancel, delete and question runs."""

import random
import threading
import time

from history import count, expect, gist, timed
from reference import CSV, INPUTS, JITTER, REQUESTS, causes, tolerance
from tools import NEVER, digest, now, spawn, unique


def submit(t, trace, token=""):
    """Sends one request to two servers at once, may cancel it, and waits for its end."""
    request = random.choice([it for it in REQUESTS if (trace.kind, it) in t.truth.outcomes])
    ways = [{}] * 4 + [{"partitions": random.choice([1, 2, 3, 5])}, {"protocol": "ordered"}]
    body = {"trace": trace.name, "fresh": random.random() < 0.85, "key": unique()}
    body.update(**REQUESTS[request], **random.choice(ways))
    start, twins = now(), []
    thread = spawn(lambda: twins.append(t.ask("POST", "/v1/runs", body, 2, token=token)))
    r = t.call("POST", "/v1/runs", body, token=token, timeout=20)
    thread.join()
    [twin] = twins
    if not r.ok:
        if twin.ok:
            t.note_run(trace, request, twin.json["run"])
        lost_stand_in = r.status == 409 and "deleted" in r.json["cause"] and not body["fresh"]
        expect("H4 B3", r.status == 429 or lost_stand_in, "a submit is refused", body, r)
        return
    run = t.note_run(trace, request, r.json["run"])
    run.submit = run.submit or (body, token)
    count("runs")
    if twin.ok:
        expect("R5 H4", twin.json["run"] == run.id, "a key made two runs", body, r, twin)
    if random.random() < 0.12:
        cancel(t, run)
    t.follow(run)
    timed("run", start)
    count("runs with several attempts", run.attempt > 1)


def cancel(t, run):
    time.sleep(random.random() * 0.1)
    run.cancelling = min(run.cancelling, now())
    r = t.call("POST", f"/v1/runs/{run.id}/cancel")
    if r.ok:
        t.judge_state(run, r.json, r)
        expect("R7", r.json["state"] == "cancelled", "a cancelled run goes on", r)
    else:
        expect("H4", r.status == 409 or (r.status == 404 and run.doomed < r.end), "cancel fails", r)


def run_and_delete(t, token=""):
    weights = [5 if kind in ("ocean", "uncut") else 2 for kind in INPUTS]
    submit(t, t.traces[random.choices(list(INPUTS), weights)[0]][0], token)
    old = [
        it for it in t.runs[-60:] if it.submit and it.doomed == NEVER and it.trace.name in INPUTS
    ]
    for run in random.sample(old, 2 if len(old) > 16 else 0):
        run.deleting = min(run.deleting, now())
        r = t.call("DELETE", f"/v1/runs/{run.id}")
        if expect("H4 C4", r.ok, "deleting a run fails", r):
            run.deleted = min(run.deleted, r.end)
        if random.random() < 0.3:
            r = t.ask("POST", "/v1/runs", run.submit[0], 3, token=run.submit[1])
            if not r.again and r.status != 429:
                expect("R5", r.status == 409, "the key of a deleted run is taken", run, r)


def path_of(run, question):
    return f"/v1/runs/{run.id}" + (question and "/" + question)


def question(t):
    run = random.choice(t.runs[-25:] if random.random() < 0.75 else t.runs)
    asked = random.choice([*t.questions(run), "", "", ""])
    name = random.choice([run.id, run.permanent_id or run.id])
    r = t.ask("GET", path_of(run, asked).replace(run.id, name), timeout=240)
    t.judge(run, asked, r)
    if r.ok and asked:
        timed("question", r.start)


def question_without_waiting(t):
    if threading.active_count() < 250:
        spawn(t.work, question)


def list_runs(t):
    known = t.runs[-300:]
    r = t.ask("GET", "/v1/runs", timeout=5)
    if not r.ok:
        return
    listed = {it["run"]: it for it in r.json["runs"]}
    for run in known:
        if run.id in listed:
            t.judge_state(run, listed[run.id], r)
        else:
            expect("Q3 M2", run.doomed < r.end, "a run is missing from the list", run, r.start)
    places = [
        (it["queue_position"], it["progress"]) for it in listed.values() if it["queue_position"]
    ]
    expect(
        "C2",
        len({it[0] for it in places}) == len(places),
        "two runs share a queue position",
        places,
    )


def why_by_command(t):
    name, step = random.choice(list(INPUTS)), random.choice([3, 8])
    r = t.cli(f"why {name} --step {step}")
    if not r.ok:
        kind = (r.json.get("error") or {}).get("kind")
        is_excused = kind in ("unavailable", "full") and t.during(r.start, r.end)
        expect("H8", is_excused, "a command fails: " + gist(r.body.decode()), r)
        return
    timed("why, by the command line", r.start)
    it = t.call("GET", f"/v1/runs/{name}/why?step={step}", timeout=5, patience=0)
    if it.ok:
        is_same = all(r.json[key] == it.json[key] for key in ("answer", "origin", "run"))
        expect("L1 H8", is_same, "the command line answers otherwise", r)


def export_by_command(t):
    run = random.choice([it for it in t.runs[-25:] if it.published < NEVER] or t.runs[:1])
    path = t.folder / "export.csv"
    if (r := t.cli(f"export {run.id} --steps 2..8 --ranks 0..9 --output {path}")).ok:
        wanted = t.truth.answers[run.trace.kind, run.request][CSV]
        expect("Q6 H8", digest(path.read_bytes()) == wanted, "an exported file differs", run)
        path.unlink()
    else:
        is_deleted = b'"not_found"' in r.body and run.doomed < r.end
        expect("H8 Q4", is_deleted or t.excuses(r), "a command does not export a run", run, r)


def export_everything(t):
    """This takes long enough for faults to come in its middle."""
    path = t.folder / "whole.csv"
    r = t.cli(f"export ocean --output {path}")
    if r.ok:
        expect("Q6 H8", digest(path.read_bytes()) == t.truth.whole_export, "a whole export differs")
        path.unlink()
    else:
        expect("Q6 H8", t.during(r.start, r.end) and not path.exists(), "an export fails", r)


def find_tolerance(t):
    name = random.choice(list(t.truth.tolerances))
    r = t.ask("POST", "/v1/tolerance", {"trace": name}, 60)
    if r.ok:
        expect("D1 P10", tolerance(r.json) == t.truth.tolerances[name], "a tolerance differs", r)
        for point in r.json["points"][::2]:
            t.call("DELETE", f"/v1/runs/{point['run']}")


def diff(t):
    r = t.ask("GET", "/v1/diff?old=ocean&new=ocean2", timeout=60)
    if not r.again:
        expect("Q9", causes(r.json) == t.truth.diffs["ready"], "a diff differs", r)


def check_predictions(t):
    """What must hold between runs, whatever the reference says."""
    name = random.choice(["ocean", "solver", "hotspot"])

    def run(scenario, **more):
        it = t.cluster.run(name, scenario=scenario, fresh=True, **more)
        if it.get("kind") == "full":
            return None
        expect("B3 R2", it.get("state") == "published", "a run is not published", scenario, it)
        t.call("DELETE", f"/v1/runs/{it['run']}")
        return it

    recorded = t.call("GET", f"/v1/runs/{name}").json
    if it := run({}):
        expect("P1", it["digest"] == recorded["digest"], "an empty scenario moves events", it)
    # No other client has these scenarios, so none is given a run that is deleted here.
    seed = random.randrange(100, 10**6)
    both, second = run({**JITTER, "seed": seed, "seeds": 2}), run({**JITTER, "seed": seed + 1})
    if both and second:
        expect(
            "D3",
            both["variants"][1] == second["variants"][0],
            "a seed differs from its own run",
            both,
            second,
        )
    findings = t.call("GET", f"/v1/runs/{name}/diagnose", timeout=120).json["findings"]
    finding = random.choice([it for it in findings if it["scenario"] and it["behind"] is None])
    if it := run({}, flags=finding["scenario"]):
        gain_ns = recorded["total_ns"] - it["total_ns"]
        expect(
            "P19",
            gain_ns == finding["gain_ns"],
            "a finding's flags gain otherwise",
            gain_ns,
            finding,
        )
