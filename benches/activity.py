"""Collects every server's record of its activity, on the client's clock."""

from __future__ import annotations

import bisect
import http.client
import json
import ssl
import time
from collections import Counter
from collections.abc import Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, field
from functools import cached_property
from urllib.parse import urlsplit

from cluster import Json

PATH = "/v1/server/activity"
# These calls go on all the time, or wait for news.
CHATTER = ("control.", "raft.", "net.", "ping")


@dataclass
class Slice:
    """What one server did between two samples. Times are seconds."""

    start: float
    end: float
    computing: float
    sending: float
    disk: float
    stolen: float
    sent_bytes: int
    answering: frozenset[str]
    asking: frozenset[str]
    call_bytes: dict[str, int]
    answered: dict[str, int]

    @property
    def cpu(self) -> float:
        return self.computing + self.sending

    def share_in(self, start: float, end: float) -> float:
        return max(min(end, self.end) - max(start, self.start), 0) / (self.end - self.start)


@dataclass
class Record:
    """One server's."""

    name: str
    cores: int
    probe_ns: int
    slices: list[Slice]

    @cached_property
    def ends(self) -> list[float]:
        return [it.end for it in self.slices]

    def between(self, start: float, end: float) -> Iterator[tuple[Slice, float]]:
        """The slices of that time, each with its share that lies in it."""
        for it in self.slices[bisect.bisect(self.ends, start) : bisect.bisect(self.ends, end) + 1]:
            yield it, it.share_in(start, end)

    def cpu(self, start: float, end: float) -> float:
        return sum(it.cpu * share for it, share in self.between(start, end))

    def sent_bytes(self, start: float, end: float) -> float:
        return sum(it.sent_bytes * share for it, share in self.between(start, end))


def slices_of(samples: list[Json], began: float, has_own_machine: bool) -> list[Slice]:
    """On a machine of its own, what the kernel and other processes spend counts as sending."""
    calls: dict[str, Json] = dict(samples[0]["calls"])
    slices = []
    for before, after in zip(samples, samples[1:], strict=False):
        grown = {key: (after[key] - before[key]) / 1e9 for key in after if key.endswith("_ns")}
        answered, call_bytes = {}, {}
        for name, counts in after["calls"].items():
            earlier = calls.get(name, {"answered": 0, "bytes": 0})
            call_bytes[name] = counts["bytes"] - earlier["bytes"]
            if counts["answered"] > earlier["answered"]:
                answered[name] = counts["answered"] - earlier["answered"]
        calls.update(after["calls"])
        of_jobs = {name: it for name, it in calls.items() if not name.startswith(CHATTER)}
        others = grown["machine_busy_ns"] - grown["cpu_ns"]
        slices.append(
            Slice(
                start=began + before["at_ns"] / 1e9,
                end=began + after["at_ns"] / 1e9,
                computing=grown["cpu_ns"] - grown["io_cpu_ns"],
                sending=grown["io_cpu_ns"] + others * has_own_machine,
                disk=grown["machine_disk_ns"] * has_own_machine,
                stolen=grown["machine_stolen_ns"] * has_own_machine,
                sent_bytes=after["sent_bytes"] - before["sent_bytes"],
                answering=frozenset(
                    name for name, it in of_jobs.items() if it["answering"] or name in answered
                ),
                asking=frozenset(name for name, it in of_jobs.items() if it["asking"]),
                call_bytes=call_bytes,
                answered=answered,
            )
        )
    return slices


@dataclass
class Connection:
    url: str
    token: str
    tls: ssl.SSLContext | None

    @cached_property
    def http(self) -> http.client.HTTPConnection:
        address = urlsplit(self.url).netloc
        if self.tls:
            return http.client.HTTPSConnection(address, timeout=60, context=self.tls)
        return http.client.HTTPConnection(address, timeout=60)

    def call(self, method: str, path: str, body: Json | None = None) -> Json:
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json"}
        self.http.request(method, path, json.dumps(body) if body else None, headers)
        reply = self.http.getresponse()
        answer: Json = json.load(reply)
        if reply.status != 200:
            raise ConnectionError(f"{self.url}{path} failed: {answer}")
        return answer


@dataclass
class Recording:
    """Its records are there once it has ended. Times are of `time.monotonic`."""

    period: float
    records: list[Record] = field(default_factory=list)


@contextmanager
def recording(environment: Mapping[str, str], every_ms: int) -> Iterator[Recording]:
    """Records all live servers of the cluster that a client with this environment would call."""
    url, token = environment["RIPPLECAST_URL"].split(",")[0], environment["RIPPLECAST_TOKEN"]
    scheme = urlsplit(url).scheme
    authority = environment.get("RIPPLECAST_CA")
    tls = ssl.create_default_context(cafile=authority) if scheme == "https" else None
    status = Connection(url, token, tls).call("GET", "/v1/cluster")
    servers = [it for it in status["servers"] if it["alive"] and not it["silent"]]
    machines = Counter(it["machine"] for it in servers)
    peers = [Connection(f"{scheme}://{it['address']}", token, tls) for it in servers]

    def begin(peer: Connection) -> float:
        sent = time.monotonic()
        age: float = peer.call("POST", PATH, {"every_ms": every_ms})["age_ns"] / 1e9
        return (sent + time.monotonic()) / 2 - age

    def end(server: Json, peer: Connection, began: float) -> Record | None:
        peer.http.close()
        try:
            reply = peer.call("DELETE", PATH)
        except OSError as error:
            print(f"no record of {server['address']}: {error}")
            return None
        is_alone = machines[server["machine"]] == 1 and "127.0.0." not in server["address"]
        slices = slices_of(reply["samples"], began, is_alone)
        return Record(server["address"], server["cores"], reply["probe_ns"], slices)

    made = Recording(every_ms / 1000)
    with ThreadPoolExecutor(32) as pool:
        list(pool.map(lambda peer: peer.call("GET", "/v1/server"), peers))
        # In turn and on open connections, so that each round trip ties two clocks closely.
        beginnings = [begin(peer) for peer in peers]
        try:
            yield made
        finally:
            made.records = [it for it in pool.map(end, servers, peers, beginnings) if it]
