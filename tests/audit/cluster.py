"""Real servers as processes on loopback, and calls to them."""

import http.client
import itertools
import json
import os
import random
import shlex
import shutil
import signal
import ssl
import subprocess
import time
from dataclasses import dataclass, field
from functools import cached_property

from tools import now, sh, unique, until

# Each trial has a network of its own, so these are free.
PORTS = itertools.count(28000)
PLAIN_HEADER = {"ranks": 4, "source": "script", "partial": False}


@dataclass(repr=False)
class Reply:
    """Status 0 is no whole reply. For a command, 200 is exit status 0."""

    status: int
    body: bytes
    start: float
    server: object
    headers: dict = field(default_factory=dict)
    end: float = field(default_factory=now)

    def __post_init__(self):
        self.first_start = self.start

    @cached_property
    def json(self):
        try:
            return json.loads(self.body)
        except ValueError:
            return {}

    @property
    def ok(self):
        return self.status == 200

    @property
    def again(self):
        """Whether the manual says to try again."""
        if self.status == 429:
            return bool((self.json.get("refusal") or {}).get("retry_after_ms"))
        return self.status in (0, 503)

    def __repr__(self):
        text = self.body[:420].decode("latin1").strip()
        return f"<{self.status} from {self.server} at {self.start:.2f}..{self.end:.2f} {text}>"


class Cluster:
    """`watch` is shown every call. Servers are known by their index."""

    def __init__(
        self, binary, folder, size, *, tls=False, zones=None, threads=2, memory_mib=2048, watch=None
    ):
        self.folder, self.size, self.zones = folder, size, zones
        self.run_release(binary)
        self.watch, self.memory_mib = watch, memory_mib
        self.flags = ["--threads", str(threads), "--memory", f"{memory_mib}MiB"]
        self.ports = list(itertools.islice(PORTS, size))
        self.processes, self.paused = [None] * size, set()
        self.variables = [{} for _ in range(size)]
        self.tls, self.ca, self.token, self.version = None, folder / "access/ca.pem", None, 0
        folder.mkdir(parents=True)
        if tls:
            sh(binary, "access", "setup", "--dir", folder / "access", "--hosts", "127.0.0.1")
            self.tls = ssl.create_default_context(cafile=self.ca)
            self.token = (folder / "access/admin.token").read_text().strip()
            self.flags += ["--access", folder / "access"]

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.kill(*range(self.size))

    def run_release(self, binary):
        """For commands from now on, and for each server from its next start."""
        self.binary, self.server_binaries = binary, [binary] * self.size

    def disk(self, i):
        return self.folder / f"disk{i}"

    def data(self, i):
        return self.disk(i) / "data"

    def address(self, i):
        return f"127.0.0.1:{self.ports[i]}"

    def index(self, address):
        return next((i for i in range(self.size) if self.address(i) == address), None)

    def log(self, i):
        path = self.folder / f"server{i}.log"
        return path.read_text(errors="replace") if path.exists() else ""

    def start(self, i, **options):
        contacts = ",".join(self.address(j) for j in range(min(self.size, 8)) if j != i)
        command = [self.server_binaries[i], "serve", "--data", self.data(i), "--join", contacts]
        command += ["--listen", self.address(i), "--machine", f"m{i:02}", *self.flags]
        if self.zones:
            command += ["--zone", self.zones[i]]
        self.disk(i).mkdir(exist_ok=True)
        env = {**os.environ, **self.variables[i]}
        with open(self.folder / f"server{i}.log", "ab") as log:
            # In our process group, a paused server could get us all a SIGHUP.
            self.processes[i] = subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=env,
                start_new_session=True,
                **options,
            )

    def init(self, servers, flags="", timeout=240):
        if self.tls:
            flags += f" --access {self.folder}/access"
        reply = self.cli(
            f"cluster init {','.join(map(self.address, servers))} {flags}", servers, timeout
        )
        if reply.ok and self.tls:
            self.token = (self.folder / "access/admin.token").read_text().strip()
        return reply

    def found(self, servers):
        for i in servers:
            self.start(i)
        reply = self.init(servers)
        assert reply.ok and self.healthy(90), (reply, self.status())

    def up(self, i):
        process = self.processes[i]
        return process is not None and process.poll() is None

    def running(self):
        return [i for i in range(self.size) if self.up(i) and i not in self.paused]

    def kill(self, *servers, how=signal.SIGKILL):
        processes = [self.processes[i] for i in servers if self.processes[i]]
        for i in servers:
            self.processes[i] = None
            self.paused.discard(i)
        for process in processes:
            process.send_signal(how)
        for process in processes:
            process.wait()

    def pause(self, i):
        self.paused.add(i)
        self.processes[i].send_signal(signal.SIGSTOP)

    def resume(self, i):
        if i in self.paused:
            self.processes[i].send_signal(signal.SIGCONT)
            self.paused.discard(i)

    def wipe(self, i):
        self.kill(i)
        shutil.rmtree(self.data(i), ignore_errors=True)

    def ask(self, i, method, path, body=None, token="", timeout=70, version=True):
        """One call to one server, by default as the admin and with the latest version seen."""
        start, headers, data = now(), {}, body
        if token := self.token if token == "" else token:
            headers["Authorization"] = f"Bearer {token}"
        if version is not None:
            headers["Ripplecast-Version"] = str(self.version if version is True else version)
        if isinstance(body, dict):
            data, headers["Content-Type"] = json.dumps(body).encode(), "application/json"
        if self.tls:
            link = http.client.HTTPSConnection(self.address(i), timeout=timeout, context=self.tls)
        else:
            link = http.client.HTTPConnection(self.address(i), timeout=timeout)
        try:
            link.request(method, path, data, headers)
            got = link.getresponse()
            headers = {name.lower(): value for name, value in got.getheaders()}
            reply = Reply(got.status, got.read(), start, i, headers)
            self.version = max(self.version, int(headers.get("ripplecast-version", 0)))
        except (OSError, http.client.HTTPException) as error:
            reply = Reply(0, repr(error).encode(), start, i)
        finally:
            link.close()
        if self.watch:
            self.watch(method, path, body, reply)
        return reply

    def call(self, method, path, body=None, token="", patience=120, timeout=70, servers=None):
        """Repeats a call on servers that run, until the reply is final."""
        start = now()
        while True:
            i = random.choice(servers or self.running() or [0])
            reply = self.ask(i, method, path, body, token, timeout)
            if not reply.again or now() > start + patience:
                reply.first_start = start
                return reply
            time.sleep(0.1)

    def cli(self, words, servers=None, timeout=240):
        scheme, start = "https" if self.tls else "http", now()
        urls = ",".join(f"{scheme}://{self.address(i)}" for i in servers or range(self.size))
        env = {**os.environ, "RIPPLECAST_URL": urls, "RIPPLECAST_HOME": self.folder / "home"}
        env.pop("RIPPLECAST_TOKEN", None)
        if self.tls:
            env.update(RIPPLECAST_TOKEN=self.token, RIPPLECAST_CA=self.ca)
        command = [self.binary, *shlex.split(words), "--json"]
        try:
            done = subprocess.run(command, env=env, input=b"", capture_output=True, timeout=timeout)
            printed = done.stdout or done.stderr
            if words.startswith("watch") and done.stdout:
                # It prints one object a line.
                printed = done.stdout[done.stdout.rfind(b"\n{") + 1 :]
            reply = Reply(done.returncode or 200, printed, start, servers)
        except subprocess.TimeoutExpired:
            reply = Reply(0, b"timed out", start, servers)
        if self.watch:
            self.watch("CLI", words, None, reply)
        return reply

    def ready(self, i, seconds=30):
        return until(lambda: self.ask(i, "GET", "/readyz", timeout=2).ok, seconds, 0.05)

    def status(self, servers=None):
        return self.call("GET", "/v1/cluster", patience=0, timeout=6, servers=servers).json

    def healthy(self, seconds):
        def check():
            it = self.status()
            alive = sum(server["alive"] for server in it.get("servers", []))
            return it.get("healthy") and not it["under_replicated"] and alive == len(self.running())

        return until(check, seconds, 0.2)

    def open(self, name, header=PLAIN_HEADER, token=""):
        body = {"name": name, "header": header}
        reply = self.call("POST", "/v1/uploads", body, token, patience=900, timeout=6)
        assert reply.ok, reply
        return reply.json["id"]

    def wait(self, path, seconds=180):
        end = now() + seconds
        while True:
            it = self.call("GET", f"{path}?wait_ms=3000", patience=end - now(), timeout=8).json
            if it.get("state") not in ("queued", "running", "uploading", "building") or now() > end:
                return it

    def run(self, trace, **request):
        body = {"trace": trace, "key": unique(), **request}
        reply = self.call("POST", "/v1/runs", body, patience=900, timeout=20)
        return self.wait(f"/v1/runs/{reply.json['run']}", 900) if reply.ok else reply.json
