"""What the clients of one cluster have done and been told, and the judging of replies by that."""

import random
import threading
import time
from collections import defaultdict
from dataclasses import dataclass, field

from cluster import PLAIN_HEADER
from history import count, expect, gist, guarded, timed
from reference import (
    EXPORTS,
    OTHER_PROGRAMS,
    RECORDED,
    batches,
    check_stall,
    essence,
    outcome,
    report,
    step_times,
)
from tools import NEVER, digest, now, pmap, spawn, until

LEDGER_RANKS = 1024


@dataclass(eq=False)
class Trace:
    """One life of a name. Each time is when a client first asked for that, or was told of it."""

    name: str
    kind: str = ""
    id: int = 0
    begun: float = field(default_factory=now)
    ready: float = NEVER
    deleting: float = NEVER
    deleted: float = NEVER


@dataclass(eq=False)
class Run:
    id: str
    trace: Trace
    request: str
    known: float = field(default_factory=now)
    # The body and token that made it.
    submit: tuple = field(default=(), repr=False)
    attempt: int = 0
    permanent_id: str = ""
    published: float = NEVER
    failed: float = NEVER
    cancelling: float = NEVER
    cancelled: float = NEVER
    deleting: float = NEVER
    deleted: float = NEVER

    @property
    def doomed(self):
        return min(self.deleting, self.trace.deleting)

    @property
    def gone(self):
        return min(self.deleted, self.trace.deleted)


@dataclass
class Fault:
    kind: str
    server: int
    start: float = field(default_factory=now)
    end: float = NEVER


class Trial:
    def __init__(self, cluster, members, truth, folder):
        self.cluster, self.members, self.truth, self.folder = cluster, members, truth, folder
        self.traces, self.runs, self.runs_by_id = defaultdict(list), [], {}
        # Every chunk that was sent to the open traces, by trace, rank and number.
        self.open_traces, self.ledger = [], {}
        self.user_token, self.tokens, self.backups, self.expired = None, [], defaultdict(list), {}
        self.faults, self.dead_since = [], {}
        self.busy, self.stop, self.lock = {}, threading.Event(), threading.Lock()

    def work(self, client, *args):
        self.busy[threading.get_ident()] = client.__name__, now()
        guarded(client, self, *args)
        del self.busy[threading.get_ident()]

    def progress(self):
        """A client with a long turn has ended all the calls that it began."""
        self.busy[threading.get_ident()] = self.busy[threading.get_ident()][0], now()

    def repeat(self, client, pause_s, *args):
        """Runs a client again and again. For 5 s in 20, all are four times as eager."""

        stop = self.stop

        def loop():
            while True:
                rate = 1.8 if now() % 20 < 5 else 0.42
                if stop.wait(pause_s * random.expovariate(rate)):
                    return
                self.work(client, *args)

        spawn(loop)

    def anyone(self):
        """A server to call: often one that was just hit, whatever its state."""
        if self.faults and random.random() < 0.35:
            return random.choice(self.faults[-3:]).server
        return random.choice(self.cluster.running() or [0]) if random.random() < 0.8 else 0

    def ask(self, method, path, body=None, timeout=4, **more):
        return self.cluster.ask(self.anyone(), method, path, body, timeout=timeout, **more)

    def call(self, method, path, body=None, patience=900, timeout=6, **more):
        return self.cluster.call(method, path, body, patience=patience, timeout=timeout, **more)

    def insist(self, path, body, **more):
        """Posts until there is room."""
        while (r := self.call("POST", path, body, timeout=15, **more)).status == 429:
            expect("C4", self.was_full(r), "a refusal though no disk is full", path, r)
            time.sleep(1)
        return r

    def cli(self, words):
        size = self.cluster.size
        return self.cluster.cli(words, random.sample(range(size), min(size, 6)), 900)

    def new_token(self, user, **more):
        return self.call("POST", "/v1/tokens", {"user": user, **more}).json["token"]

    def open_ledger(self):
        header = {**PLAIN_HEADER, "ranks": LEDGER_RANKS}
        self.open_traces = [self.cluster.open(f"ledger{k}", header) for k in range(2)]

    def steps(self, run):
        r = self.call("GET", f"/v1/runs/{run}/steps", timeout=120)
        assert r.ok, r
        return step_times(r.json)

    def during(self, start, end):
        return [it.kind for it in self.faults if it.start < end and it.end + 1 > start]

    def was_full(self, r):
        return any("full" in kind for kind in self.during(r.first_start - 8, r.end))

    def excuses(self, r):
        """Whether a fault accounts for the failure of a command."""
        kind = (r.json.get("error") or {}).get("kind")
        return {"full": self.was_full(r), "unavailable": self.during(r.start, r.end)}.get(kind)

    def has_all_copies(self):
        return until(lambda: self.cluster.status().get("under_replicated") == 0, 150, 0.3)

    def rest(self):
        """With no fault left, the cluster must heal, and every call under way must end."""
        start, c = now(), self.cluster
        expect(
            "S7 M9 M10", c.healthy(150), "the cluster does not heal", c.status(), self.faults[-3:]
        )
        timed("healing", start)

        def waiting():
            return [it for it in list(self.busy.values()) if it[1] < start]

        expect(
            "B3 M2 M3",
            until(lambda: not waiting(), 150),
            "calls do not end",
            waiting(),
            c.status().get("queue"),
        )

    def stop_clients(self):
        self.stop.set()
        self.rest()
        assert until(lambda: not self.busy, 150), self.busy

    def new_trace(self, name, kind):
        self.traces[name].append(trace := Trace(name, kind))
        return trace

    def send(self, trace, items, batch_bytes=1 << 20, **more):
        def one(body):
            r = self.insist(f"/v1/uploads/{trace.id}/chunks", body, **more)
            expect("B1 S3 H4", r.ok, "a sound upload is refused", trace, r)

        pmap(one, batches(items, batch_bytes), 3)

    def built(self, trace):
        """Waits for a trace that is whole. A failed build is a violation, and is tried again."""
        while (it := self.cluster.wait(f"/v1/traces/{trace.name}", 900)).get("state") == "failed":
            faults = self.during(trace.begun, now())
            expect("B3 B5 C5", False, "a build failed: " + gist(it["error"]["cause"]), it, faults)
            time.sleep(2)
            self.call("POST", f"/v1/uploads/{it['id']}/seal", {})
        assert "id" in it, (trace, it)
        trace.id = it["id"]
        timed("import", trace.begun)
        count("traces built")
        return it

    def settle(self, trace, promises="D6 D7 S9 S11 R2 C5"):
        it = self.built(trace)
        if expect(
            promises,
            report(it) == self.truth.reports[trace.kind],
            "a trace differs from the reference",
            trace,
            it,
        ):
            self.follow(self.note_run(trace, RECORDED, it["run"]))
            trace.ready = now()
        return trace

    def delete(self, trace, **more):
        trace.deleting = min(trace.deleting, now())
        r = self.call("DELETE", f"/v1/traces/{trace.name}?id={trace.id}", **more)
        if expect("H4 S12 C4", r.ok, "deleting a trace fails", trace, r):
            trace.deleted = r.end

    def note_run(self, trace, request, run_id):
        with self.lock:
            if run_id not in self.runs_by_id:
                self.runs_by_id[run_id] = Run(run_id, trace, request)
                self.runs.append(self.runs_by_id[run_id])
        run = self.runs_by_id[run_id]
        expect(
            "R5 R6",
            run.trace is trace and run.request == request,
            "one run for two requests",
            run,
            trace,
            request,
        )
        return run

    def questions(self, run):
        return list(self.truth.answers[run.trace.kind, run.request])

    def follow(self, run):
        while min(run.published, run.cancelled, run.failed) == NEVER:
            r = self.call("GET", f"/v1/runs/{run.id}?wait_ms=2000")
            self.judge(run, "", r)
            if not r.ok:
                return
            has_ended = r.json["state"] not in ("queued", "running")
            expect("H5", has_ended or r.end - r.start > 1.9, "wait_ms returns early", r)

    def judge_state(self, run, it, r):
        if not expect("Q3 S12", r.start < run.gone, "a deleted run came back", run, r):
            return
        if it["state"] == "published":
            run.published, run.attempt = min(run.published, r.end), run.attempt or it["attempt"]
            is_same = outcome(it) == self.truth.outcomes[run.trace.kind, run.request]
            promises = "B2 B3 D1 D2 R1 R2 R4" + " X1" * (run.request in OTHER_PROGRAMS)
            expect(promises, is_same, "a run differs from the reference", run, it, r)
            expect("Q3 R7", run.cancelled == NEVER, "a cancelled run was published", run, r)
            expect("R1 Q1", run.attempt == it["attempt"], "a published run changed", run, r)
            run.permanent_id = run.permanent_id or it["permanent_id"]
            expect("R11", run.permanent_id == it["permanent_id"], "a permanent id changed", run, r)
        elif it["state"] == "cancelled":
            was_asked = run.cancelling < NEVER and run.published == NEVER
            expect("Q3 R7", was_asked, "a run is cancelled unasked, or once published", run, r)
            run.cancelled = min(run.cancelled, r.end)
        elif it["state"] == "failed":
            if run.failed == NEVER:
                run.failed, faults = r.end, self.during(run.known, r.end)
                expect("B3 R2 C5", False, "a run failed: " + gist(it["error"]["cause"]), it, faults)
        else:
            expect(
                "Q3",
                r.start < min(run.published, run.cancelled),
                "a run that had ended goes on",
                run,
                r,
            )
            is_explained = it["state"] != "queued" or it["queue_position"] or it["progress"]
            expect("C2", is_explained, "a queued run shows no position or reason", r)

    def judge(self, run, question, r):
        """An empty question is one for the run's state."""
        if r.again or r.status == 500:
            return
        if r.status == 429:
            expect("C4", False, "a question is refused for lack of room", question, r)
        elif r.status == 404:
            expect("Q3 Q4 M2 R1", run.doomed < r.end, "a run is not found", run, question, r)
        elif r.ok and not question:
            self.judge_state(run, r.json, r)
        elif not expect("Q3 S12", r.start < run.gone, "a deleted run came back", run, question, r):
            return
        elif not r.ok:
            is_early = r.status == 409 and r.start < run.published
            expect(
                "Q2 Q4",
                is_early,
                f"a question to a published run gets {r.status}",
                run,
                question,
                r,
            )
        elif question == "names" and run.published == NEVER:
            expect("Q2", r.start < run.cancelled, "a cancelled run gives its trace's names", r)
        else:
            self.judge_answer(run, question, r)

    def judge_answer(self, run, question, r):
        count("answers compared")
        run.published = min(run.published, r.end)
        expect("Q2", run.cancelled == NEVER, "a cancelled run answers", run, r)
        is_same = essence(question, r) == self.truth.answers[run.trace.kind, run.request][question]
        promises = "B4 H1 Q1 Q4 Q5 M7" + " Q6" * (question in EXPORTS)
        promises += " Q10" * (question in ("diagnose", "stalls"))
        promises += " X1" * (run.request in OTHER_PROGRAMS) + " X5" * question.startswith("profile")
        if not expect(
            promises, is_same, "an answer differs: " + question.split("?")[0], run, question, r
        ):
            (self.folder / f"wrong-{run.id}-{digest(r.body)[:6]}").write_bytes(r.body)
        if question not in EXPORTS:
            names = r.json["run"], r.json["trace"]
            expect("Q1", names == (run.id, run.trace.name), "an answer names another run", run, r)
            if run.request == RECORDED:
                check_stall(run.trace.kind, question, r.json)
