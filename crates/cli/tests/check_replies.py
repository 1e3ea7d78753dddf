"""Makes every call of a cluster, and checks each request and reply against /openapi.json.

The cluster has the traces `sea`, with a stall in step 6, `wider`, with more ranks, and
`noted`, with a health finding.
"""

import importlib
import json
import os
import re
import urllib.error
import urllib.request
from typing import Any

jsonschema: Any = importlib.import_module("jsonschema")
URL = os.environ["RIPPLECAST_URL"].split(",")[0]
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
API = json.load(OPENER.open(f"{URL}/openapi.json"))
UNTRIED = {(method, route) for route, item in API["paths"].items() for method in item}
HEADERS = {"Authorization": f"Bearer {os.environ['RIPPLECAST_TOKEN']}"}


def check(schema: Any, value: Any) -> None:
    """A field that the schema does not name is a fault too."""
    whole = {**schema, "components": API["components"], "unevaluatedProperties": False}
    jsonschema.Draft202012Validator(whole).validate(value)


def call(method: str, path: str, body: Any = None, status: int = 200) -> Any:
    (route,) = (
        route
        for route in API["paths"]
        if re.fullmatch(re.sub(r"\{\w+\}", "[^/]+", route), path.split("?")[0])
    )
    operation = API["paths"][route][method]
    UNTRIED.discard((method, route))
    headers = dict(HEADERS)
    if isinstance(body, dict):
        check(operation["requestBody"]["content"]["application/json"]["schema"], body)
        body, headers["Content-Type"] = json.dumps(body).encode(), "application/json"
    try:
        reply = OPENER.open(
            urllib.request.Request(URL + path, body, headers, method=method.upper())
        )
    except urllib.error.HTTPError as error:
        reply = error
    text, kind = reply.read(), reply.headers.get_content_type()
    assert reply.status == status, (method, path, text)
    HEADERS["Ripplecast-Version"] = reply.headers["Ripplecast-Version"]
    content = operation["responses"]["200" if status == 200 else "default"]["content"]
    assert kind in content, (path, kind)
    if kind != "application/json":
        return text
    check(content[kind]["schema"], json.loads(text))
    return json.loads(text)


def uploads() -> None:
    header = {"ranks": 4, "source": "mine", "partial": False}
    upload = call("post", "/v1/uploads", {"name": "open", "header": header, "key": "k"})["id"]
    call("get", "/v1/traces/open")
    call("get", "/v1/traces")
    call("get", f"/v1/uploads/{upload}/holders/0")
    call("post", f"/v1/uploads/{upload}/chunks", b"RCU1C" + bytes(8) + b"\1\0\0\0x")
    call("get", f"/v1/uploads/{upload}/chunks/0/0")
    call("post", f"/v1/uploads/{upload}/seal", {})
    call("post", f"/v1/uploads/{upload}/discard", {"key": "k"})


def runs() -> None:
    short = {"jitter": "node=1,share=2%", "slow-comm": {"by": "5%", "rank": [1, 2]}, "seeds": 2}
    swept = {"sweep": {"setting": "network.latency", "values": ["+1us", "+9us"]}}
    for scenario in [short, swept]:
        run = call("post", "/v1/runs", {"trace": "sea", "scenario": scenario})["run"]
        while call("get", f"/v1/runs/{run}?wait_ms=60000")["state"] in ["queued", "running"]:
            pass
        for question in [
            "diagnose",
            "steps",
            "stalls",
            "waits",
            "top-waits",
            "step-chart",
            "compare",
            "names",
            "report",
        ]:
            call("get", f"/v1/runs/{run}/{question}")
    for question in ["why?step=6", "why?step=3&rank=1", "heat-map", "heat-map?by_rank=true"]:
        call("get", f"/v1/runs/sea/{question}")
    call("get", "/v1/runs/sea/timelines?ranks=9&from_ns=0&to_ns=1000000000")
    for question in ["profile", "diagnose?start_up=true"]:
        call("get", f"/v1/runs/recorded/{question}")
    for form in ["csv", "parquet", "perfetto", "goal"]:
        call("get", f"/v1/runs/sea/export?steps=6&format={form}")
    call("post", "/v1/tolerance", {"trace": "sea"})
    call("post", "/v1/advise?wait_ms=0", {"trace": "sea"})
    call("post", "/v1/advise", {"trace": "sea"})
    call("post", "/v1/layout", {"traces": ["sea", "wider"], "ranks": 200})
    call("post", f"/v1/runs/{run}/cancel", status=409)
    call("delete", f"/v1/runs/{run}")
    call("get", "/v1/runs")
    call("get", "/v1/scenario-kinds")


def traces() -> None:
    assert call("get", "/v1/traces/noted")["health"]["findings"]
    call("get", "/v1/nodes?since=30d")
    call("get", "/v1/diff?old=noted&new=sea&max_slowdown_percent=3")
    call("post", "/v1/traces/sea/snapshots", {"temporary": True})
    assert call("get", "/v1/traces/sea/watch?wait_ms=60000")["trend"]
    call("post", "/v1/traces/sea/restep", {"name": "other", "steps": {"count": 5}})
    call("delete", "/v1/traces/other")


def cluster() -> None:
    for path in ["/healthz", "/readyz", "/fitz", "/metrics", "/v1/cluster"]:
        call("get", path)
    call("post", "/v1/retention", {"events": "90d", "quota": "2TB"})
    call("get", "/v1/retention")
    call("post", "/v1/traces/sea/pin")
    call("delete", "/v1/traces/sea/pin")
    call("post", "/v1/tokens", {"user": "ana", "groups": ["sea"], "expires": "90d"})
    call("delete", "/v1/tokens/ana")
    call("get", "/v1/owner/nobody", status=401)
    start = call("get", "/v1/server")["start"]
    for verb in ["init", "recover"]:
        call("post", f"/v1/cluster/{verb}", {"start": start}, status=409)
    call("post", "/v1/server/activity", {"every_ms": 0}, status=400)
    call("post", "/v1/server/activity", {"every_ms": 10})
    call("get", "/v1/cluster")
    first, *_, last = call("delete", "/v1/server/activity")["samples"]
    assert first["calls"] and last["cpu_ns"] > first["cpu_ns"] >= first["io_cpu_ns"] > 0
    call("delete", "/v1/server/activity", status=404)
    call("post", "/v1/cluster/adopt", {"servers": []})
    for verb in ["drain", "forget", "forget-lost-packs"]:
        call("post", f"/v1/servers/none/{verb}", status=404)


def backups() -> None:
    owner, restore = f"trace-{call('get', '/v1/traces/sea')['id']}", f"/v1/restores/{0:032}"
    call("get", "/v1/backup")
    call("post", f"/v1/backup/{owner}/read", call("get", f"/v1/backup/{owner}/pages/0"))
    call("post", "/v1/backup/archive", b"\0")
    # A cluster with traces takes no restore.
    for path in ["", f"/owners/{owner}/pages/0"]:
        call("get", restore + path, status=409)
    for path in [f"/owners/{owner}", "/archive", "/catalogue/0"]:
        call("post", restore + path, b"none", status=409)
    call("post", restore, status=409)
    call("post", f"{restore}/finish", {"catalogue": f"{0:032}", "deleted": []}, status=409)


if __name__ == "__main__":
    for calls in [uploads, runs, traces, cluster, backups]:
        calls()
    assert not UNTRIED, f"add these calls to {__file__}: {UNTRIED}"
