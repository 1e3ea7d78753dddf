"""The inputs, and what a cluster with no faults and no other load answers about them."""

import json
import re
import shutil
import signal
from dataclasses import dataclass, field
from pathlib import Path

from cluster import Cluster
from history import expect
from tools import digest, pmap, sh, until
from wire import batch, capture, is_chunk, key_of

STALL = "--stall rank=7,step=3,for=300ms"
INPUTS = {
    "ocean": f"generate ocean --ranks 512 --steps 24 {STALL}",
    "ocean2": f"generate ocean --ranks 512 --steps 24 --seed 1 {STALL}",
    "solver": f"generate solver --ranks 64 --steps 12 {STALL}",
    "coupled": f"generate coupled --ranks 384 --steps 20 {STALL}",
    "uncut": f"generate split-uncut --ranks 256 --steps 10 {STALL}",
    "ring": f"generate ring --ranks 8192 --steps 30 {STALL}",
    "hotspot": f"generate hotspot --ranks 300 --steps 16 {STALL}",
}
# Work for each server of a large cluster.
WIDE = "wide"
COMMANDS = {**INPUTS, WIDE: f"generate ocean --ranks 16384 --steps 60 {STALL}"}
# A recording of uneven.c, which has the samples that `profile` needs.
SAMPLED = "sampled"
CAPTURED = ["ocean", "ocean2", "solver", "coupled", "hotspot"]
# Running jobs. The long one's builds and runs go on from those of its last snapshot.
JOBS = {
    "short-job": f"generate ocean --ranks 64 --steps 60 --pace {STALL}",
    "long-job": f"generate ocean --ranks 1024 --steps 420 --pace-last 1s {STALL} "
    "--stall rank=9,step=350,for=1s",
}
# The steps, and in them the ranks, of those stalls.
STALLS = {3: 7, 350: 9}
FAULTS = ("hang", "stall", "recurring", "slow", "slowdown")
JITTER = {"jitter": "share=2%", "seed": 7}
SWEEP = {"setting": "jitter.share", "values": ["0.1%", "2%"]}
SCENARIOS = {
    "jitter": JITTER,
    "seeds": {**JITTER, "seeds": 6},
    "periodic": {"jitter": "share=2%,pattern=periodic", "noise_clock": "exact", "seeds": 3},
    "model": {"costs": "model", **JITTER},
    "slow calls": {"slow_comm": "by=20%"},
    "delay": {"delay": "rank=9,step=4,for=3us"},
    "fine jitter": {"jitter": "rank=3,share=0.1%,detour=2us", "seeds": 2},
    "network": {"network": "latency=+5us"},
    "sweep": {"jitter": "node=0,detour=5us", "sweep": SWEEP, "seeds": 2},
    "balance": {"balance": "step=2..5", "slow_compute": "rank=2,by=30%"},
    "mend": {"mend": "of=delays,rank=7"},
}
OTHER_PROGRAMS = {
    "overlap": {"overlap": "region=halo,share=80%"},
    "drop": {"drop": "call=allreduce,keep=2"},
    "merge": {"merge": "region=halo,every=2"},
    "place": {"place": "order=cyclic", **JITTER},
    "best place": {"place": "order=best"},
}
REQUESTS = {name: {"scenario": it} for name, it in {**SCENARIOS, **OTHER_PROGRAMS}.items()}
REQUESTS["no stall"] = {"remove_stalls": [{"step": 3}]}
RECORDED = "as recorded"
FEW = [RECORDED, "jitter", "slow calls", "mend"]
CSV = "export?format=csv&steps=2..8&ranks=0..9"
EXPORTS = [
    CSV,
    "export?format=parquet&steps=2&ranks=0..9",
    "export?format=perfetto&steps=3&ranks=6..8",
    "export?format=hostfile",
]
QUESTIONS = [
    "steps",
    "stalls",
    "why?step=3",
    "why?step=8",
    "why?step=5&rank=3",
    "waits",
    "waits?steps=2..6&ranks=0..7",
    "heat-map",
    "heat-map?by_rank=true",
    "top-waits",
    "compare",
    "diagnose",
    "step-chart",
    "names",
    "timelines?ranks=0,1,5&from_ns=0&to_ns=90000000",
]
RESTEP = {"steps": {"count": 10}}


def check_stall(kind, question, it):
    """Compares an answer about a generated job, as recorded, with its planted stall."""
    if kind == SAMPLED or kind.endswith("-restep") or re.search(r"job-\d", kind):
        return
    if question == "why?step=3":
        origin = it["origin"] or {}
        # The excess is over the rank's peers, whose work differs a little from its own.
        is_right = origin.get("rank") == 7 and abs(origin["excess_ns"] - 300e6) < 30e6
        expect("K1", is_right, "why misses the generator's stall", kind, origin)
    elif question == "diagnose":
        found = {(f["first_step"], *f["ranks"]) for f in it["findings"] if f["kind"] in FAULTS}
        wanted = set(STALLS.items()) if kind == "long-job" else {(3, 7)}
        expect("K1", found == wanted, "diagnose misses the generator's stall", kind, found)


def record(binary, folder):
    """The header and items of a real MPI job."""
    sh("mpicc", "-g", Path(__file__).with_name("uneven.c"), "-o", folder / "uneven")
    launch = ["mpirun", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none", "-n", "8"]
    flags = ["--name", SAMPLED, "--offline", "--spool", folder / "spool"]
    sh(binary, "record", *flags, "--", *launch, folder / "uneven")
    return capture(binary, f"import {folder}/spool")


def advice(it):
    """Without the names of its runs."""
    tried = json.dumps([it["answer"], it["advice"], it["not_paying"], it["notes"]])
    return digest(re.sub(r"run-\d+", "", tried))


def essence(question, r):
    """An answer, without the names of its run and trace."""
    if "perfetto" in question:
        return digest(re.sub(rb'"otherData":\{[^}]*\}', b"", r.body))
    if question in EXPORTS:
        return digest(r.body)
    return digest({k: v for k, v in r.json.items() if k not in ("run", "trace", "base")})


def outcome(run):
    keys = ("digest", "total_ns", "step_times", "variants", "spread", "range", "events", "partial")
    return digest([*map(run.get, keys), {**(run.get("against_recording") or {}), "base": 0}])


def report(trace):
    keys = ("state", "health", "events", "steps", "total_ns", "stored_bytes", "partial")
    return digest([*map(trace.get, keys)])


def causes(diff):
    return digest([*map(diff.get, ("mean_step_change_ns", "findings", "unexplained_ns"))])


def step_times(steps):
    return [(it["step"], it["start_ns"], it["duration_ns"]) for it in steps["steps"]]


def batches(items, size_bytes):
    groups, used = [[]], 0
    for item in items:
        if used > size_bytes or len(groups[-1]) == 4000:
            groups.append([])
            used = 0
        groups[-1].append(item)
        used += len(item)
    return map(batch, groups)


@dataclass
class Reference:
    """A trace's *kind* names its contents: an input, or something that is made from one."""

    uploads: dict = field(default_factory=dict)
    reports: dict = field(default_factory=dict)
    steps: dict = field(default_factory=dict)
    whole_export: str = ""
    tolerances: dict = field(default_factory=dict)
    advice: dict = field(default_factory=dict)
    # Of "ocean2" against "ocean", by the latter's state.
    diffs: dict = field(default_factory=dict)
    # By kind and request.
    outcomes: dict = field(default_factory=dict)
    answers: dict = field(default_factory=dict)

    def waves(self, job):
        """Its items in the order of time. The last wave ends the job."""
        items = self.uploads[job][1]
        last = min({key_of(it)[0]: key_of(it)[1] for it in items if is_chunk(it)}.values())
        waves = [[] for _ in range(last + 1)]
        for item in items:
            waves[min(key_of(item)[1], last) if is_chunk(item) else last].append(item)
        return waves


def tolerance(it):
    points = [(point["added_latency_ns"], point["mean_step"]) for point in it.get("points", [])]
    return digest([it.get("tolerated_latency_ns"), it.get("limit_ns"), points])


def make(binary, earlier, folder):
    truth = Reference()
    with Cluster(earlier or binary, folder / "calm", 2, threads=4, memory_mib=4096) as c:

        def must(words):
            reply = c.cli(words, timeout=900)
            assert reply.ok, reply

        def learn_run(kind, request):
            if request == RECORDED:
                run = c.wait(f"/v1/runs/{kind}", 900)
            else:
                run = c.run(kind, **REQUESTS[request], partitions=1, fresh=True)
            if run.get("state") != "published":
                # Model costs may miss a trace, and other steps may have the stall.
                # A job may have no such calls, or deadlock if they are merged.
                may_fail = request in ("model", "no stall", *OTHER_PROGRAMS)
                assert may_fail and "invalid" in str(run), (kind, request, run)
                return
            questions = QUESTIONS + EXPORTS + ["profile", "profile?steps=2..9"] * (kind == SAMPLED)
            got = {q: c.call("GET", f"/v1/runs/{run['run']}/{q}") for q in questions}
            assert all(r.ok or r.status == 400 for r in got.values()), got
            truth.outcomes[kind, request] = outcome(run)
            truth.answers[kind, request] = {q: essence(q, r) for q, r in got.items() if r.ok}
            if request == RECORDED:
                truth.steps[kind] = step_times(got["steps"].json)
                for question, r in got.items():
                    check_stall(kind, question, r.json)
            if (kind, request) == (SAMPLED, RECORDED):
                first = got["profile"].json["functions"][0]["function"]
                expect("K5", first == "heavy", "profile misses the planted function", first)

        def learn(kind, requests):
            assert c.wait(f"/v1/traces/{kind}", 900)["state"] == "ready"
            pmap(lambda request: learn_run(kind, request), requests, 5)
            truth.reports[kind] = report(c.wait(f"/v1/traces/{kind}"))

        def upload(name, job, waves):
            trace = c.open(name, truth.uploads[job][0])
            for body in batches([item for wave in waves for item in wave], 1 << 22):
                assert c.call("POST", f"/v1/uploads/{trace}/chunks", body).ok

        if earlier:
            c.found([0, 1])
            for kind, words in INPUTS.items():
                must(f"{words} --name earlier-{kind}")
            c.kill(0, 1, how=signal.SIGTERM)
            c.run_release(binary)
            pmap(c.start, [0, 1])
            for kind in INPUTS:
                must(f"wait earlier-{kind}")
                learn(f"earlier-{kind}", [*FEW, "seeds"])
        else:
            c.found([0, 1])
        commands = {**JOBS, **{kind: INPUTS[kind] for kind in CAPTURED}}
        truth.uploads = dict(zip(commands, pmap(lambda it: capture(binary, it), commands.values())))
        for kind, words in INPUTS.items():
            must(f"{words} --name {kind}")
            learn(kind, [RECORDED, *REQUESTS])
        assert {request for _, request in truth.outcomes} >= set(REQUESTS)
        must(f"{COMMANDS[WIDE]} --name {WIDE}")
        learn(WIDE, [*FEW, "network", "drop"])
        must(f"delete {WIDE}")
        truth.uploads[SAMPLED] = record(binary, folder)
        upload(SAMPLED, SAMPLED, truth.uploads[SAMPLED][1:])
        learn(SAMPLED, [RECORDED, "jitter", "slow calls", "drop"])
        for kind in [*INPUTS, SAMPLED]:
            truth.advice[kind] = advice(c.cli(f"advise {kind}", timeout=900).json)
        for kind in ("ocean", "ocean2"):
            c.call("POST", f"/v1/traces/{kind}/restep", {"name": f"{kind}-restep", **RESTEP})
            learn(f"{kind}-restep", [RECORDED, *REQUESTS])
        for kind in ("ocean", "coupled"):
            truth.tolerances[kind] = tolerance(
                c.call("POST", "/v1/tolerance", {"trace": kind}).json
            )
        truth.whole_export = digest(c.call("GET", "/v1/runs/ocean/export?format=csv").body)

        # Each snapshot is its trace's first, so that none goes on from another.
        for job in JOBS:
            waves = truth.waves(job)
            for done in range(1, len(waves)):
                upload("open", job, waves[:done])
                must(f"snapshot open --name {job}-{done}")
                learn(f"{job}-{done}", FEW)
                must(f"delete {job}-{done}")
                must("delete open")
            upload(job, job, waves)
            learn(job, FEW)

        truth.diffs["ready"] = causes(c.cli("diff ocean ocean2").json)
        must("pin ocean2")
        must("retention --events 1s")
        assert until(lambda: c.wait("/v1/traces/ocean")["state"] == "expired", 120)
        truth.reports["expired"] = report(c.wait("/v1/traces/ocean"))
        truth.diffs["expired"] = causes(c.cli("diff ocean ocean2").json)
        assert causes({}) not in truth.diffs.values()
    shutil.rmtree(c.folder)
    return truth
