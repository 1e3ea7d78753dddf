"""Calls a cluster over HTTP. Every call is safe to repeat, so it goes round the servers."""

from __future__ import annotations

import json
import socket
import ssl
import threading
import time
import uuid
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from http.client import HTTPConnection, HTTPException, HTTPResponse, HTTPSConnection
from typing import IO, Any
from urllib.parse import urlencode, urlsplit

from .ending import END, content

Json = dict[str, Any]
# Reads a successful reply, given the mark that its call had.
_Take = Callable[[HTTPResponse, str], None]

# An answer may take long, so a call has no deadline. Its server must only show that it lives.
QUIET_S = 1.5
PROBE_S = 2.5
RETRY_S = 0.3
# Ends a call whose own connection alone has died. Its repeats allow for a very long answer.
SOCKET_S, LATER_SOCKET_S = 300, 3600
# They date a call, and keep it within one cluster.
VERSION, CLUSTER, SERVERS = "Ripplecast-Version", "Ripplecast-Cluster", "Ripplecast-Servers"
MOST_SERVERS = 32
# With these a proxy may do better later.
BUSY_PROXY = (408, 429, 502, 503, 504)


class Error(Exception):
    """A failure, with a `kind` such as `not_found`, its `cause`, and a `cure` or None."""

    def __init__(
        self, kind: str, cause: str, cure: str | None = None, refusal: Json | None = None
    ) -> None:
        super().__init__(kind, cause, cure, refusal)
        self.kind, self.cause, self.cure, self.refusal = kind, cause, cure, refusal

    @classmethod
    def of(cls, body: Json) -> Error:
        return cls(body["kind"], body["cause"], body.get("cure"), body.get("refusal"))

    def __str__(self) -> str:
        return f"{self.cause}; {self.cure}" if self.cure else self.cause

    @property
    def retry_after_s(self) -> float | None:
        """None if trying again would not help."""
        asked_ms = (self.refusal or {}).get("retry_after_ms")
        if asked_ms is not None:
            return max(float(asked_ms) / 1000, RETRY_S)
        return RETRY_S if self.kind == "unavailable" else None


class Transport:
    def __init__(
        self, servers: list[str], token: str | None, ca: str | None, patience_s: float
    ) -> None:
        self._servers, self._patience_s = servers, patience_s
        self._named = servers[:MOST_SERVERS]
        try:
            self._tls = ssl.create_default_context(cafile=ca)
        except OSError as error:
            cure = "give the file of the cluster's certificate authority"
            raise Error("invalid", f"{ca} cannot be read: {error}", cure) from error
        self._headers = {"Content-Type": "application/json", VERSION: "0"}
        if len(servers) > 1:
            self._headers[SERVERS] = ",".join(self._named)
        if token:
            self._headers["Authorization"] = f"Bearer {token.strip()}"
        self.cluster: str | None = None

    def json(self, path: str, query: Mapping[str, object], body: Json | None = None) -> Json:
        """A call with a body is a POST."""
        answer: Json = {}

        def take(reply: HTTPResponse, mark: str) -> None:
            try:
                answer.update(json.loads(b"".join(content(reply, mark, is_file=False))))
            except (ValueError, TypeError):
                if reply.headers.get_content_type() == "application/json":
                    raise HTTPException("the reply was cut short") from None
                raise _foreign(reply.status) from None

        self._call(path, query, None if body is None else json.dumps(body, default=_plain), take)
        return answer

    def save(self, path: str, query: Mapping[str, object], sink: IO[bytes]) -> None:
        """Leaves one whole file in `sink`."""

        def take(reply: HTTPResponse, mark: str) -> None:
            if reply.headers.get_content_type() == "text/html" and not (
                END in reply.headers or "Content-Disposition" in reply.headers
            ):
                raise _foreign(reply.status)
            sink.seek(0)
            sink.truncate()
            for piece in content(reply, mark, is_file=True):
                try:
                    sink.write(piece)
                except OSError as error:
                    raise _SinkError(error) from None

        self._call(path, query, None, take)

    def _call(self, path: str, query: Mapping[str, object], body: str | None, take: _Take) -> None:
        given = {
            name: json.dumps(value) if isinstance(value, bool) else value
            for name, value in query.items()
            if value is not None
        }
        target = f"{path}?{urlencode(given, doseq=True)}" if given else path
        deadline = None
        while failures := self._round(target, body, take, LATER_SOCKET_S if deadline else SOCKET_S):
            # What a server said explains more than another's silence.
            said = [failure for failure in failures if isinstance(failure, Error)]
            cure = "check RIPPLECAST_URL and RIPPLECAST_CA, and that the cluster is up"
            # After a recovery, the old cluster may still run at some of the addresses.
            if denied := [it for it in said if it.kind == "unauthenticated"]:
                raise denied[0]
            error = (
                said[0]
                if said
                else Error("unavailable", f"no server answered: {failures[0]}", cure)
            )
            firm = (ConnectionRefusedError, socket.gaierror, ssl.SSLCertVerificationError, _Foreign)
            was_reached = self._headers[VERSION] != "0"
            is_hopeless = not was_reached and all(isinstance(it, firm) for it in failures)
            deadline = deadline or time.monotonic() + self._patience_s
            pause_s = error.retry_after_s or RETRY_S
            if is_hopeless or time.monotonic() + pause_s > deadline:
                raise error
            time.sleep(pause_s)

    def _round(
        self, target: str, body: str | None, take: _Take, silence_s: float
    ) -> list[Exception]:
        """Gives each server's passing failure, or nothing once one has answered."""
        servers = self._servers
        failures: list[Exception] = []
        for at, server in enumerate(servers):
            try:
                self._attempt(server, target, body, take, silence_s)
            except Error as error:
                if error.retry_after_s is None and error.kind != "unauthenticated":
                    raise
                failures.append(error)
            except _SinkError as error:
                raise error.args[0] from None
            except (OSError, HTTPException) as error:
                failures.append(error)
            else:
                self._servers = servers[at:] + servers[:at]
                return []
        return failures

    def _attempt(
        self, server: str, target: str, body: str | None, take: _Take, silence_s: float
    ) -> None:
        meant, mark = self.cluster, uuid.uuid4().hex
        headers = self._headers | {END: mark} | ({CLUSTER: meant} if meant else {})
        with closing(self._connect(server)) as connection, self._watched(server, connection.sock):
            connection.sock.settimeout(silence_s)
            method = "GET" if body is None else "POST"
            connection.request(method, urlsplit(server).path + target, body, headers)
            reply = connection.getresponse()
            own = reply.headers.get(CLUSTER)
            # Only a server that takes a call shows that it is of the right cluster.
            is_taken = reply.status not in (401, 503)
            if is_taken:
                self.cluster = self.cluster or own
            if own in (None, self.cluster) and VERSION in reply.headers:
                self._headers = self._headers | {VERSION: reply.headers[VERSION]}
            if reply.status == 200:
                return take(reply, mark)
            failure = _failure(reply.status, reply.read())
        if reply.status == 503 and own and own != meant and self._settle_on(server, own):
            return self._attempt(server, target, body, take, silence_s)
        raise failure

    def _settle_on(self, server: str, own: str) -> bool:
        """Turns to `own`, the cluster of `server`, unless another answers at one of the addresses.

        One that is known is given up only if every address leads to the new one.
        """
        with ThreadPoolExecutor(MOST_SERVERS) as pool:
            probed = pool.map(self._probe, [it for it in self._named if it != server])
        others = {None if it is None else it.headers.get(CLUSTER) for it in probed}
        if others <= ({own} if self.cluster else {own, None}):
            self.cluster, self._headers = own, self._headers | {VERSION: "0"}
        return self.cluster == own

    def _connect(self, server: str) -> HTTPConnection:
        url = urlsplit(server)
        connection = (
            HTTPSConnection(url.netloc, timeout=PROBE_S, context=self._tls)
            if url.scheme == "https"
            else HTTPConnection(url.netloc, timeout=PROBE_S)
        )
        connection.connect()
        return connection

    def _probe(self, server: str) -> HTTPResponse | None:
        with suppress(OSError, HTTPException), closing(self._connect(server)) as probe:
            probe.request("GET", urlsplit(server).path + "/healthz")
            return probe.getresponse()
        return None

    @contextmanager
    def _watched(self, server: str, connected: socket.socket) -> Iterator[None]:
        """Breaks the connection if its server is paused or cut off."""
        done = threading.Event()

        def watch() -> None:
            while not done.wait(QUIET_S):
                probed = self._probe(server)
                if probed is None or probed.status >= 500:
                    with suppress(OSError):
                        connected.shutdown(socket.SHUT_RDWR)

        threading.Thread(target=watch, daemon=True).start()
        try:
            yield
        finally:
            done.set()


class _SinkError(Exception):
    """Carries the failure of a local write, which no other server would cure."""


class _Foreign(HTTPException):
    """A reply that no Ripplecast server made."""


def _foreign(status: int) -> Exception:
    cause = f"a reply with status {status} is not Ripplecast's"
    if status in BUSY_PROXY:
        return Error("unavailable", cause, "check the address")
    return _Foreign(cause)


def _failure(status: int, body: bytes) -> Exception:
    try:
        return Error.of(json.loads(body))
    except (ValueError, KeyError, TypeError):
        return _foreign(status)


def _plain(value: object) -> object:
    """Python's own number or list, for one out of a frame."""
    if not hasattr(value, "tolist"):
        raise Error("invalid", f"{value!r} cannot be sent", "give a number, a text or a list")
    return value.tolist()
