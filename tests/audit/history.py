"""The record of one trial's calls and faults, and its verdicts by promise."""

import json
import re
import threading
import traceback
from collections import Counter, defaultdict

from tools import digest, now, say

KINDS = {
    400: "invalid",
    401: "unauthenticated",
    403: "forbidden",
    404: "not_found",
    409: "conflict",
    413: "too_large",
    429: "full",
    500: "internal",
    503: "unavailable",
}

lock = threading.Lock()
lines = []
held, broken, counts = Counter(), Counter(), Counter()
seconds = defaultdict(list)


def record(**entry):
    lines.append(json.dumps({"t": round(now(), 3), **entry}, default=str) + "\n")


def count(what, more=1):
    with lock:
        counts[what] += more


def timed(what, start):
    seconds[what].append(round(now() - start, 1))


def expect(promises, holds, otherwise, *evidence):
    """Counts a check of the promises with these ids in PROMISES.md."""
    with lock:
        if holds:
            held.update(promises.split())
            return True
        broken[promises, otherwise] += 1
    record(violation=promises, what=otherwise, evidence=evidence)
    if broken[promises, otherwise] <= 2:
        say("VIOLATION", promises, otherwise, *(str(it)[:700] for it in evidence))
    return False


def guarded(f, *args):
    """An exception is an error of the audit, which is no pass."""
    try:
        f(*args)
    except Exception:
        count("errors of the audit")
        if counts["errors of the audit"] < 8:
            say("ERROR", traceback.format_exc())


def gist(cause):
    return re.sub(r"\d+", "N", cause)[:90]


def watch(method, path, sent, r):
    """Records a call, and checks what holds for every reply."""
    count("calls")
    got = r.body[: 110 if r.ok else 330].decode("latin1")
    if r.ok and method == "GET" and "?wait" not in path:
        got = digest(r.body)[:8]
    if isinstance(sent, bytes):
        sent = f"{len(sent)} bytes {digest(sent)[:8]}"
    record(
        server=r.server,
        start=round(r.start, 3),
        call=f"{method} {path}",
        sent=str(sent)[:400],
        status=r.status,
        got=got,
    )
    if method == "CLI" and r.status:
        is_object = isinstance(r.json, dict) and r.json
        is_clear = is_object and (r.ok or (r.status == 1 and "kind" in (r.json.get("error") or {})))
        expect("L1 L2", is_clear, "an odd exit status or output", path, r)
    elif r.status and path.startswith("/v1/"):
        expect("H6", "ripplecast-version" in r.headers, "no version header", path, r)
        if not r.ok:
            is_whole = set(r.json) == {"kind", "cause", "cure", "refusal"}
            expect(
                "H3",
                is_whole and r.json["kind"] == KINDS.get(r.status),
                "a malformed failure",
                path,
                r,
            )
        if r.status == 429:
            it = r.json.get("refusal")
            explains = it and it["usage"] + it["request"] > it["limit"]
            expect("B5 C1", explains, "a refusal's figures do not explain it", path, r)
        if r.status == 500:
            expect("R2", False, "an internal error: " + gist(r.json.get("cause", "")), path, r)


def save(folder):
    (folder / "history.jsonl").write_text("".join(lines))
    times = {
        what: {"count": len(it), "median": sorted(it)[len(it) // 2], "worst": max(it)}
        for what, it in seconds.items()
    }
    violations = [[*key, number] for key, number in broken.items()]
    result = {"held": held, "broken": violations, "counts": counts, "seconds": times}
    (folder / "result.json").write_text(json.dumps(result, sort_keys=True))
