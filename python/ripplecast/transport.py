"""Calls a cluster over HTTP. Every call is safe to repeat, so it goes round the servers."""

from __future__ import annotations

import json
import socket
import ssl
import threading
import time
from collections.abc import Iterator, Mapping
from contextlib import closing, contextmanager, suppress
from http.client import HTTPConnection, HTTPException, HTTPSConnection, IncompleteRead
from io import BytesIO
from typing import IO, Any
from urllib.parse import urlencode, urlsplit

Json = dict[str, Any]

# An answer may take long, so a call has no deadline. Its server must only show that it lives.
QUIET_S = 1.5
PROBE_S = 2.5
RETRY_S = 0.3
# They date a call, and keep it within one cluster.
VERSION, CLUSTER = "Ripplecast-Version", "Ripplecast-Cluster"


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
        self._tls = ssl.create_default_context(cafile=ca)
        self._headers = {"Content-Type": "application/json", VERSION: "0"}
        if token:
            self._headers["Authorization"] = f"Bearer {token.strip()}"

    def json(self, path: str, query: Mapping[str, object], body: Json | None = None) -> Json:
        reply = BytesIO()
        self.save(path, query, reply, body)
        return dict(json.loads(reply.getvalue()))

    def save(
        self, path: str, query: Mapping[str, object], sink: IO[bytes], body: Json | None = None
    ) -> None:
        """Leaves one whole reply in `sink`. A call with a body is a POST."""
        given = {
            name: json.dumps(value) if isinstance(value, bool) else value
            for name, value in query.items()
            if value is not None
        }
        target = f"{path}?{urlencode(given, doseq=True)}" if given else path
        deadline = None
        while failures := self._round(target, body, sink):
            # What a server said explains more than another's silence.
            said = [failure for failure in failures if isinstance(failure, Error)]
            cure = "check RIPPLECAST_URL and RIPPLECAST_CA, and that the cluster is up"
            error = (
                said[0]
                if said
                else Error("unavailable", f"no server answered: {failures[0]}", cure)
            )
            firm = (ConnectionRefusedError, socket.gaierror, ssl.SSLCertVerificationError)
            was_reached = self._headers[VERSION] != "0"
            is_hopeless = not was_reached and all(isinstance(it, firm) for it in failures)
            deadline = deadline or time.monotonic() + self._patience_s
            pause_s = error.retry_after_s or RETRY_S
            if is_hopeless or time.monotonic() + pause_s > deadline:
                raise error
            time.sleep(pause_s)

    def _round(self, target: str, body: Json | None, sink: IO[bytes]) -> list[Exception]:
        """Gives each server's passing failure, or nothing once one has answered."""
        servers = self._servers
        failures: list[Exception] = []
        for at, server in enumerate(servers):
            try:
                self._attempt(server, target, body, sink)
            except Error as error:
                if error.retry_after_s is None:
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

    def _attempt(self, server: str, target: str, body: Json | None, sink: IO[bytes]) -> None:
        with closing(self._connect(server)) as connection, self._watched(server, connection.sock):
            method, data = ("GET", None) if body is None else ("POST", json.dumps(body))
            connection.request(method, urlsplit(server).path + target, data, self._headers)
            reply = connection.getresponse()
            self._headers = self._headers | {
                name: reply.headers[name] for name in (VERSION, CLUSTER) if name in reply.headers
            }
            if reply.status != 200:
                raise _failure(reply.status, reply.read())
            sink.seek(0)
            sink.truncate()
            while piece := reply.read(1 << 20):
                try:
                    sink.write(piece)
                except OSError as error:
                    raise _SinkError(error) from None
            if reply.length:
                raise IncompleteRead(b"", reply.length)

    def _connect(self, server: str) -> HTTPConnection:
        url = urlsplit(server)
        connection = (
            HTTPSConnection(url.netloc, timeout=PROBE_S, context=self._tls)
            if url.scheme == "https"
            else HTTPConnection(url.netloc, timeout=PROBE_S)
        )
        connection.connect()
        return connection

    def _is_alive(self, server: str) -> bool:
        with suppress(OSError, HTTPException), closing(self._connect(server)) as probe:
            probe.request("GET", urlsplit(server).path + "/healthz")
            return probe.getresponse().status < 500
        return False

    @contextmanager
    def _watched(self, server: str, connected: socket.socket) -> Iterator[None]:
        """Breaks the connection if its server is paused or cut off."""
        done = threading.Event()

        def watch() -> None:
            while not done.wait(QUIET_S):
                if not self._is_alive(server):
                    with suppress(OSError):
                        connected.shutdown(socket.SHUT_RDWR)

        connected.settimeout(None)
        threading.Thread(target=watch, daemon=True).start()
        try:
            yield
        finally:
            done.set()


class _SinkError(Exception):
    """Carries the failure of a local write, which no other server would cure."""


def _failure(status: int, body: bytes) -> Error:
    try:
        return Error.of(json.loads(body))
    except (ValueError, KeyError, TypeError):
        kind = "unavailable" if status in (502, 503, 504) else "invalid"
        return Error(kind, f"a reply with status {status} is not Ripplecast's", "check the address")
