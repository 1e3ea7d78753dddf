"""Finds a cluster or a home, and makes the calls that are not about one run."""

from __future__ import annotations

import os
import uuid
import warnings
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from urllib.parse import quote, urlsplit

import pandas as pd

from .frames import frame
from .gateway import Gateway, find_command
from .run import Run, name_of
from .transport import Error, Json, Transport

PAGE_ENTRIES = 2000
WAIT = {"wait_ms": 30_000}


def connect(
    url: str | None = None,
    *,
    token: str | None = None,
    ca: str | None = None,
    home: str | os.PathLike[str] | None = None,
    patience_s: float = 60,
) -> Client:
    """Opens the cluster at `url`, with commas between its servers, or else a home.

    What is left out comes from RIPPLECAST_URL, _TOKEN, _CA and _HOME, as on the command line.
    A call goes on retrying for `patience_s` after its first failure.
    """
    if url and home:
        raise ValueError("give a cluster's url or a home, and not both")
    url = "" if home else url or os.environ.get("RIPPLECAST_URL", "").strip()
    token = token or os.environ.get("RIPPLECAST_TOKEN", "")
    addresses = [part.strip().rstrip("/") for part in url.split(",") if part.strip()]
    servers = [_base_url(address) for address in addresses]
    # Any user can listen on a loopback port. The command checks who does before it sends a token.
    if servers and not (any(map(_is_plain_loopback, servers)) and find_command()):
        ca = ca or os.environ.get("RIPPLECAST_CA") or None
        return Client(Transport(servers, token, ca, patience_s))
    settings = {"RIPPLECAST_URL": url, "RIPPLECAST_TOKEN": token}
    gateway = Gateway({**settings, "RIPPLECAST_HOME": os.fspath(home)} if home else settings)
    return Client(Transport([gateway.url], gateway.key, None, patience_s), gateway)


def _base_url(address: str) -> str:
    """The socket library would take a port past 65535 for another."""
    server = address if "://" in address else f"http://{address}"
    with suppress(ValueError):
        url = urlsplit(server)
        has_sound_port = url.port is not None or not url.netloc.endswith(":")
        if url.scheme in ("http", "https") and url.hostname and has_sound_port:
            return server
    cure = "write it as http://HOST:PORT with a port up to 65535, and commas between several"
    raise Error("invalid", f"{address!r} is no server's address", cure)


def _is_plain_loopback(server: str) -> bool:
    url = urlsplit(server)
    return url.scheme == "http" and (url.hostname or "").startswith(("localhost", "127.", "::1"))


class Client:
    """What `connect` gives. It holds a home open until it is closed, or Python ends."""

    def __init__(self, transport: Transport, gateway: Gateway | None = None) -> None:
        self._transport, self._gateway = transport, gateway

    def __enter__(self) -> Client:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        if self._gateway:
            self._gateway.close()

    def get(self, path: str, **query: object) -> Json:
        """The reply to any read that /openapi.json lists, such as `/v1/cluster`."""
        return self._transport.json(path, query)

    def traces(
        self, labels: Mapping[str, str] | None = None, *, limit: int | None = None
    ) -> pd.DataFrame:
        """All traces, or those that have all these labels. With `limit`, only the newest."""
        wanted = [f"{key}={value}" for key, value in (labels or {}).items()]
        return frame(
            self._list("traces", limit, label=wanted), "traces", "trace state ranks steps run"
        )

    def runs(self, trace: str | None = None, *, limit: int | None = None) -> pd.DataFrame:
        """All runs, or those of one trace. With `limit`, only the newest."""
        return frame(self._list("runs", limit, trace=trace), "runs", "run trace state owner")

    def _list(self, name: str, limit: int | None, **query: object) -> Json:
        """Fetches a list page by page, from its end."""
        entries: list[Json] = []
        before = None
        while True:
            count = PAGE_ENTRIES if limit is None else min(PAGE_ENTRIES, limit - len(entries))
            page = self.get(f"/v1/{name}", limit=count, before=before, **query)
            entries[:0], before = page[name], page["earlier"]
            if before is None or len(entries) == limit:
                return {name: entries}

    def run(self, name: str) -> Run:
        """The run with this id, or a trace's as-recorded run. It waits until that is published."""
        return self._published(self._transport.json(f"/v1/runs/{quote(name, safe='')}", WAIT))

    def what_if(self, trace: str, flags: Iterable[str] = (), **scenario: object) -> Run:
        """Runs a scenario, and waits for it. `flags` may be a finding's `scenario`.

        Keywords are the flags of `ripplecast run`, each with its text, a dict or a list of those:
        `jitter="node=417,share=2%"`, `slow_comm={"region": "halo", "by": "20%"}`, `seeds=8`.
        A file goes as its text: `place={"hosts": "cn1\\ncn1\\ncn2\\ncn2"}`.
        """
        if isinstance(flags, str):
            raise TypeError("flags are a list of words, as from shlex.split")
        words = list(flags)
        if isinstance(scenario.get("sweep"), str):
            words += ["--sweep", str(scenario.pop("sweep"))]
        request = {"trace": trace, "scenario": scenario, "flags": words, "key": uuid.uuid4().hex}
        return self._published(self._transport.json("/v1/runs", WAIT, request))

    def advise(self, trace: str) -> pd.DataFrame:
        """The changes to a job that pay, best first. `what_if` takes a row's `scenario`."""
        while (reply := self._transport.json("/v1/advise", WAIT, {"trace": trace}))["progress"]:
            pass
        return frame(reply, "advice", "kind gain_ns change assumes scenario range run")

    def layout(
        self, *traces: str, ranks: int | None = None, split: Sequence[int] | None = None
    ) -> pd.DataFrame:
        """The best split of ranks among a coupled job's components, or what `split` would take.

        It takes two recordings or more with other numbers of ranks. `attrs` has `total_ns`.
        """
        numbers = None if split is None else [int(count) for count in split]
        request = {"traces": traces, "ranks": ranks and int(ranks), "split": numbers}
        reply = self._transport.json("/v1/layout", {}, request)
        return frame(reply, "components", "name first_rank ranks compute_ns calls_ns")

    def diff(
        self, old: str | Mapping[str, str], new: str, *, max_slowdown_percent: float | None = None
    ) -> pd.DataFrame:
        """Why the steps of one trace are slower than another's: a row for each cause and region.

        `old` may be one label, as in `{"branch": "main"}`, for all recordings that have it.
        With a limit, `attrs["verdict"]` is "slower", "ok" or "inconclusive".
        """
        if isinstance(old, str):
            against = {"old": old}
        elif len(old) == 1:
            against = {"baseline": "=".join(*old.items())}
        else:
            raise ValueError("a baseline is the recordings with one label")
        reply = self.get("/v1/diff", **against, new=new, max_slowdown_percent=max_slowdown_percent)
        return frame(reply, "findings", "cause step_ns gain_ns text region ranks nodes hosts")

    def diff_start_up(self, old: str, new: str) -> pd.DataFrame:
        """The two traces' times before their first steps, by region. Empty if either lacks them."""
        start_up = self.get("/v1/diff", old=old, new=new).get("start_up") or {"regions": []}
        return frame(start_up, "regions", "region old_ns new_ns")

    def nodes(self, since: str | None = None) -> pd.DataFrame:
        """Hosts by the harm that they did to jobs, worst first. `since` is such as "30d"."""
        reply = self.get("/v1/nodes", since=since)
        return frame(reply, "nodes", "host jobs_seen jobs_hurt lost_ns excluded")

    def _published(self, info: Json) -> Run:
        while info["state"] in ("queued", "running"):
            info = self._transport.json(f"/v1/runs/{name_of(info)}", WAIT)
        if info["error"]:
            raise Error.of(info["error"])
        if info["state"] != "published":
            raise Error("conflict", f"{info['run']} was {info['state']}")
        if info["partial"]:
            warnings.warn(f"{info['trace']} is a partial trace: {info['partial']}", stacklevel=3)
        return Run(self._transport, info)
