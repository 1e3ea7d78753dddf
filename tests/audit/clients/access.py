"""Clients with tokens: revoked, expired, of other groups, and with bad input."""

import random
import time
from dataclasses import dataclass

from cluster import PLAIN_HEADER
from history import expect
from reference import CSV, JITTER, QUESTIONS, RESTEP
from tools import NEVER, now, unique

from clients.runs import path_of, submit


@dataclass
class Token:
    text: str
    ending: float = NEVER
    ended: float = NEVER


def make_and_revoke(t):
    user = f"user{random.randrange(3)}"
    t.tokens.append(token := Token(t.new_token(user)))
    time.sleep(random.random() * 2)
    token.ending = now()
    r = t.call("DELETE", f"/v1/tokens/{user}")
    if expect("H4 H6", r.ok, "revoke fails", r):
        token.ended = r.end


def use(t, token, promise):
    path = random.choice(
        ["/v1/traces/ocean", "/v1/runs/ocean/steps", "/metrics", "/v1/cluster?stale=true"]
    )
    r = t.ask("GET", path, token=token.text)
    if promise == "A12" and any(it.kind == "clock" for it in t.faults):
        return
    if r.ok:
        expect(promise, r.start < token.ended, "a token works after its end", path, r)
    elif r.status == 401:
        expect(f"{promise} M2", token.ending < r.end, "a good token is refused", path, r)


def use_a_recent_token(t):
    if t.tokens:
        use(t, random.choice(t.tokens[-3:]), "A6")


def outlive_a_token(t):
    """Its end is given in whole seconds."""
    start = now()
    token = Token(t.new_token("brief", expires="3s"), start + 2, now() + 4)
    while now() < token.ended + 1.5:
        use(t, token, "A12")
        time.sleep(0.5)


def refused(t, promise, status, token, method, path, body=None):
    if not (r := t.ask(method, path, body, token=token)).again:
        expect(
            promise,
            r.status == status,
            f"a call gets {r.status}, and not {status}",
            method,
            path,
            r,
        )
    return r


def keep_private(t, owner, colleague, outsider):
    """A batch job uploads for its owner. A colleague may read that, and nobody else."""
    trace = t.new_trace(unique("private-"), "solver")
    name, (header, items) = trace.name, t.truth.uploads[trace.kind]
    uploader = t.call("POST", "/v1/tokens", {"upload": name}, token=owner).json["token"]
    trace.id = t.cluster.open(name, header, uploader)
    refused(t, "A11", 404, outsider, "GET", f"/v1/traces/{name}/watch")
    refused(t, "A11", 404, outsider, "POST", f"/v1/traces/{name}/snapshots", {"key": unique()})
    t.send(trace, items, token=uploader)
    submit(t, t.settle(trace), owner)
    run = random.choice([it for it in t.runs if it.trace is trace])
    asked = random.choice(t.questions(run))
    r = t.call("GET", path_of(run, asked), token=colleague, timeout=120)
    expect("A11", r.status not in (403, 404), "a colleague cannot read a trace", r)
    t.judge(run, asked, r)

    deletion = "DELETE", f"/v1/traces/{name}?id={trace.id}"
    for call in [
        ("GET", path_of(run, asked)),
        ("GET", path_of(run, "")),
        ("GET", f"/v1/runs/{name}/{random.choice([*QUESTIONS, CSV, 'report'])}"),
        ("GET", f"/v1/traces/{name}"),
        ("GET", f"/v1/diff?old={name}&new={name}"),
        ("GET", f"/v1/uploads/{trace.id}/chunks/0/0"),
        ("POST", "/v1/runs", {"trace": name, "scenario": JITTER, "key": unique()}),
        ("POST", f"/v1/traces/{name}/restep", {"name": unique(), **RESTEP}),
        ("POST", f"/v1/traces/{name}/pin"),
    ]:
        refused(t, "A11", 404, outsider, *call)
    for path in ("/v1/traces", "/v1/runs", "/v1/nodes", "/v1/cluster", "/v1/traces/x0", "/metrics"):
        r = t.ask("GET", path, token=outsider)
        expect("A11", b"private-" not in r.body, "an outsider sees a private name", path, r)
    t.ask(*deletion, token=outsider)
    refused(t, "A5", 403, colleague, *deletion)
    expect("A5 A11", t.call("GET", f"/v1/traces/{name}").ok, "another user deleted a trace", trace)
    refused(t, "A5", 403, owner, "POST", "/v1/tokens", {"user": "ana", "admin": True})
    refused(t, "A5", 403, owner, "GET", "/v1/backup")
    refused(t, "A4", 403, uploader, "GET", f"/v1/runs/{name}/steps")
    refused(
        t, "A4", 403, uploader, "POST", "/v1/uploads", {"name": unique(), "header": PLAIN_HEADER}
    )
    t.delete(trace, token=owner)


def send_bad_input(t):
    def run(scenario):
        return "POST", "/v1/runs", {"trace": "ocean", "scenario": scenario, "key": unique()}

    refused(t, "A2", 401, None, "GET", "/v1/traces")
    refused(t, "H2", 400, "", "GET", "/v1/runs/ocean/steps?stepz=1")
    refused(t, "H2", 400, "", *run({"jiter": "share=1%"}))
    refused(t, "R9", 400, "", *run({**JITTER, "seeds": 257}))
    refused(t, "R10", 400, "", *run({"slow_compute": "region=none,by=1%"}))
    refused(t, "A10", 400, "", "POST", "/v1/uploads", {"name": "n" * 129, "header": PLAIN_HEADER})


def exceed_a_quota(t, token):
    """This user's quota is less than one trace."""
    header, items = t.truth.uploads["solver"]
    traces = [t.new_trace(unique("quota-"), "solver") for _ in range(2)]
    for trace in traces:
        trace.id = t.cluster.open(trace.name, header, token)
    for trace in traces:
        t.send(trace, items, token=token)
        t.settle(trace, "E4 D6")
        refused(
            t, "E4", 429, token, "POST", "/v1/uploads", {"name": trace.name + "+", "header": header}
        )
    for trace in traces:
        t.delete(trace)


def check_disks(t, token):
    for i in t.members:
        for folder in (t.cluster.data(i) / it for it in ("control", "store")):
            expect("A3", not folder.stat().st_mode & 0o77, "a folder is open to others", folder)
        for path in (t.cluster.data(i) / "control").iterdir():
            if path.is_file():
                stored = path.read_bytes()
                is_kept = token.encode() in stored or bytes.fromhex(token) in stored
                expect("A7", not is_kept, "a token is on a server's disk", path)
