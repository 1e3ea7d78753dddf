"""Writes RELEASE.tar.xz, what a release's server replies to a later command.

Run it as `write.py SERVER_BINARY COMMAND_BINARY RELEASE PORT`. It uses the next port too.
"""

import http.client
import json
import os
import subprocess
import sys
import tempfile
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

SERVER, COMMAND = (Path(it).resolve() for it in sys.argv[1:3])
OUTPUT = Path(__file__).resolve().with_name(f"{sys.argv[3]}.tar.xz")
PORT = int(sys.argv[4])
OCEAN = "generate ocean --ranks 8 --ranks-per-node 4 --steps 12"
LINES = f"""\
{OCEAN} --name old
{OCEAN} --name sea --stall rank=7,step=8,for=300ms --label build=v2
generate ring --name open --ranks 32 --steps 5 --part 0/2
traces
traces sea
diagnose sea
diagnose sea --steps 7..9
steps sea
stalls sea
why sea --step 8
waits sea
diff old sea --max-slowdown 1000%
nodes
run sea --delay rank=3,step=4,for=50ms
run sea --remove-stall step=8
run sea --jitter node=1,share=2% --seeds 3
run sea --jitter share=1% --sweep jitter.share=1%,2%
runs
wait run-3
compare sea run-3
tolerance sea
export sea --ranks 7 --steps 1 --format csv --output -
restep sea --name halves --step-count 6
watch sea --once
watch open --once
rebuild sea
pin sea
unpin sea
retention --events 30d
cluster status
delete run-3
delete old
cluster recover""".splitlines()
calls = []


class Proxy(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_GET(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        link = http.client.HTTPConnection("127.0.0.1", PORT)
        link.request(self.command, self.path, body, dict(self.headers))
        reply = link.getresponse()
        text = reply.read()
        request = json.loads(body) if body[:1] == b"{" else None
        call = {"method": self.command, "target": self.path, "request": request}
        calls.append(call | {"status": reply.status, "reply": text.decode()})
        self.send_response(reply.status)
        self.send_header("Content-Length", str(len(text)))
        if version := reply.getheader("Ripplecast-Version"):
            self.send_header("Ripplecast-Version", version)
        self.end_headers()
        self.wfile.write(text)

    do_POST = do_PUT = do_DELETE = do_GET

    def log_message(self, *_):
        pass


def record(line):
    calls.clear()
    done = subprocess.run([COMMAND, *line.split()], stdout=subprocess.DEVNULL)
    assert done.returncode == 0 or line == "cluster recover", line
    return {"line": line, "calls": list(calls)}


with tempfile.TemporaryDirectory() as folder:
    os.chdir(folder)
    proxy = ThreadingHTTPServer(("127.0.0.1", PORT + 1), Proxy)
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    os.environ |= {"RIPPLECAST_URL": f"http://127.0.0.1:{PORT + 1}", "RIPPLECAST_HOME": "home"}
    serve = f"serve --alone --data data --listen 127.0.0.1:{PORT} --machine one --name one"
    with subprocess.Popen([SERVER, *serve.split()], stderr=subprocess.DEVNULL) as server:
        try:
            time.sleep(2)
            Path("replies.json").write_text(json.dumps(list(map(record, LINES))))
        finally:
            server.terminate()
    subprocess.check_call(["tar", "-cJf", OUTPUT, "--numeric-owner", "replies.json"])
