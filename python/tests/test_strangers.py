"""The package against scripted proxies and other clusters. test_package.py runs this too."""

import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from unittest.mock import patch

import ripplecast
from ripplecast.run import Run
from ripplecast.transport import Transport

INFO = {"run": "run-1", "trace": "t", "digest": "a"}


def run_at(*urls):
    transport = Transport(list(urls), None, None, 0)
    return Run(transport, INFO)


def cluster(name):
    def reply(call):
        head = f"Ripplecast-Cluster: {name}\r\n\r\n"
        if call.headers.get("Ripplecast-Cluster", name) != name:
            return f"503 X\r\n{head}" + json.dumps({"kind": "unavailable", "cause": "elsewhere"})
        return f"200 X\r\n{head}" + json.dumps(INFO | {"digest": name[0]})

    return reply


def exporting(form):
    def reply(call):
        if "/export" not in call.path:
            return f"200 X\r\n\r\n{json.dumps(INFO)}"
        return form.format(call.headers["Ripplecast-End"])

    return reply


class Strangers:
    def server(self, script):
        class Handler(BaseHTTPRequestHandler):
            def do_GET(self):
                self.wfile.write(f"HTTP/1.0 {script(self)}".encode())

        server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        self.addCleanup(server.server_close)
        self.addCleanup(server.shutdown)
        return f"http://127.0.0.1:{server.server_port}"

    def test_an_export_with_no_length_is_whole_only_with_the_mark(self):
        for head in "", "Ripplecast-End: {0}\r\n":
            for end in "", "{0}":
                form = f"200 X\r\n{head}\r\nrows{end}"
                url = self.server(exporting(form))
                Path("cut.csv").write_text("earlier")
                if end:
                    run_at(url).export("cut.csv", "csv")
                else:
                    self.assertRaises(ripplecast.Error, run_at(url).export, "cut.csv", "csv")
                self.assertEqual(Path("cut.csv").read_text(), "rows" if end else "earlier")

    def test_a_proxys_own_reply_is_passed_over(self):
        good = self.server(cluster("a"))
        for status in 200, 403, 408, 429:
            page = f"{status} X\r\nContent-Type: text/html\r\nContent-Length: 6\r\n\r\n<html>"
            proxy = self.server(lambda _, page=page: page)
            self.assertEqual(run_at(proxy, good).ask("steps"), INFO)
            with self.assertRaises(ripplecast.Error) as refused:
                run_at(proxy).report("page.html")
            self.assertEqual(refused.exception.kind, "unavailable")

    def test_a_run_is_never_answered_by_another_clusters(self):
        scripts = [cluster("a"), cluster("a")]
        urls = [self.server(lambda call, at=at: scripts[at](call)) for at in range(2)]
        run = run_at(*urls)
        run.ask("steps")
        scripts[0] = cluster("b")
        self.assertEqual(run.ask("steps")["digest"], "a")
        for scripts[1] in lambda _: "", cluster("b"):
            self.assertRaises(ripplecast.Error, run.ask, "steps")
        scripts[:] = [cluster("a, recovered")] * 2
        self.assertEqual(run.ask("steps")["digest"], "a")

    def test_a_base_is_named_by_its_permanent_id(self):
        paths = []
        info = json.dumps({**INFO, "permanent_id": "run-1~0000beef", "steps": []})
        run = run_at(self.server(lambda call: paths.append(call.path) or f"200 X\r\n\r\n{info}"))
        run.compare(Run(run._transport, json.loads(info)))
        self.assertIn("base=run-1~0000beef", "".join(paths))

    def test_nor_by_a_server_that_names_no_cluster(self):
        info = dict(INFO)
        run = run_at(self.server(lambda _: f"200 X\r\n\r\n{json.dumps(info)}"))
        run.ask("steps")
        info["digest"] = "b"
        self.assertRaises(ripplecast.Error, run.ask, "steps")

    def test_an_address_whose_port_is_no_port_is_refused(self):
        for port in "74200", "", "74x":
            with self.assertRaises(ripplecast.Error) as refused:
                ripplecast.connect(f"https://127.0.0.1:{port}")
            self.assertEqual(refused.exception.kind, "invalid")

    def test_a_call_whose_connection_alone_is_silent_is_repeated(self):
        def deaf(call):
            if "healthz" not in call.path:
                call.rfile.read()
            return cluster("a")(call)

        run = run_at(self.server(deaf), self.server(cluster("a")))
        with patch("ripplecast.transport.SOCKET_S", 5):
            self.assertEqual(run.ask("steps"), INFO)
