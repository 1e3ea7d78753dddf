"""The installed package on a real home or cluster. crates/cli/tests/cli/python.rs runs this."""

import json
import os
import re
import signal
import socket
import subprocess
import sys
import threading
import unittest
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from unittest.mock import patch

import ripplecast
from test_strangers import Strangers


def command(line):
    return json.loads(subprocess.check_output(["ripplecast", "--json", *line.split()]))


def directly(*url, **settings):
    with patch.dict(os.environ, PATH=""):
        return ripplecast.connect(*url, **settings)


def setUpModule():
    command(
        "generate ring --name t --ranks 64 --steps 30 --stall rank=40,step=12,for=20ms --label a=b"
    )


class Answers:
    def test_frames_have_the_rows_of_the_command_line(self):
        run = self.client.run("t")
        steps = command("steps t --steps 3..7")["steps"]
        self.assertEqual(run.steps(range(3, 8)).to_dict("records"), steps)
        self.assertEqual(run.waits(by="node").to_dict("records"), command("waits t")["nodes"])
        findings, diagnosis = run.findings(), command("diagnose t")
        self.assertEqual(findings.attrs["answer"], diagnosis["answer"])
        self.assertEqual(list(findings.gain_ns), [it["gain_ns"] for it in diagnosis["findings"]])
        self.assertEqual(list(run.chain(14, 43)["rank"]), [43, 42, 41, 40])
        self.assertEqual(run.chain(14, 43).released_ns.dtype, "Int64")
        self.assertEqual(list(run.stalls("2..5").excess_ns), [])
        self.assertEqual(list(self.client.traces({"a": "b"}).trace), ["t"])
        self.assertTrue(self.client.traces({"a": "c"}).empty)
        hosts = [harm["host"] for harm in command("nodes")["nodes"]]
        self.assertEqual(list(self.client.nodes().host), hosts)

    def test_a_what_if_is_the_run_of_its_flags(self):
        first = self.client.run("t").findings().iloc[0]
        mended = self.client.what_if("t", first.scenario)
        self.assertEqual(mended.info["against_recording"]["total"]["change_ns"], -first.gain_ns)
        swept = self.client.what_if("t", jitter={"node": 1}, sweep="jitter.share=1%,9%", seeds=2)
        same = command("run t --jitter node=1 --sweep jitter.share=1%,9% --seeds 2")
        self.assertEqual(swept.id, same["run"])
        runs = list(self.client.runs("t").run)
        self.assertIn(swept.id, runs)
        self.assertEqual(list(self.client.runs("t", limit=2).run), runs[-2:])
        self.assertEqual(
            list(self.client.runs().run), [it["run"] for it in command("runs")["runs"]]
        )
        means = swept.prediction().groupby("value").mean_step_ns.sum() // 2
        self.assertEqual(list(means), [it["mean_step"]["mean_ns"] for it in same["spread"]])

    def test_advice_gains_what_its_what_if_does(self):
        advice = self.client.advise("t")
        self.assertEqual(advice.attrs["answer"], command("advise t")["answer"])
        run = self.client.what_if("t", advice.scenario[0])
        self.assertEqual(advice.attrs["total_ns"] - run.info["total_ns"], advice.gain_ns[0])

    def test_a_layout_has_a_row_for_each_component(self):
        for name, ranks in ("few", 32), ("more", 64):
            command(f"generate coupled --name {name} --ranks {ranks} --steps 6 --seed 1")
        layout = self.client.layout("few", "more", ranks=48)
        said = command("layout few more --ranks 48")
        self.assertEqual(list(layout.ranks), [own["ranks"] for own in said["components"]])
        given = self.client.layout("few", "more", split=layout.ranks)
        self.assertEqual(given.attrs["total_ns"], said["total_ns"])
        self.assertEqual(given.attrs["range"], said["range"])
        self.assertEqual(layout.attrs["scenario"], said["scenario"])

    def test_attrs_have_every_field_but_the_rows(self):
        for frame, line, rows in [
            (self.client.run("t").findings(), "diagnose t", "findings"),
            (self.client.advise("t"), "advise t", "advice"),
            (self.client.nodes(), "nodes", "nodes"),
        ]:
            self.assertEqual({*frame.attrs, rows}, set(command(line)))

    def test_a_missing_certificate_is_an_error_of_the_package(self):
        with self.assertRaises(ripplecast.Error):
            ripplecast.connect("https://127.0.0.1:1", ca="missing.pem")

    def test_events_say_how_long_they_waited_and_for_whom(self):
        longest = self.client.run("t").events(12, ranks=[3, 41]).nlargest(1, "waited_ns").iloc[0]
        self.assertEqual((longest["rank"], longest.waited_for), (41, 40))
        command("generate solver --name cg --ranks 16 --steps 5")
        for run in self.client.run("t"), self.client.what_if("cg", jitter="share=5%"):
            events = run.events()
            waited = events.groupby("rank").waited_ns.sum()
            self.assertEqual(list(waited), list(run.waits().waiting_ns))
            self.assertEqual(list(events.waited_for.notna()), list(events.waited_ns > 0))

    def test_a_refusal_has_its_kind_and_leaves_a_file_as_it_was(self):
        with self.assertRaises(ripplecast.Error) as refused:
            self.client.run("no/such")
        self.assertEqual(refused.exception.kind, "not_found")
        run = self.client.run("t")
        run.export("t.csv", "csv", 3)
        self.assertRaises(ripplecast.Error, run.export, "t.csv", "csv", 99)
        command("export t --steps 3 --output same.csv")
        self.assertEqual(Path("t.csv").read_bytes(), Path("same.csv").read_bytes())


class Home(Answers, Strangers, unittest.TestCase):
    def setUp(self):
        self.client = ripplecast.connect()
        self.addCleanup(self.client.close)

    def test_an_export_goes_through_a_link_and_keeps_the_mode(self):
        Path("private.csv").touch(0o600)
        Path("link.csv").symlink_to("private.csv")
        self.client.run("t").export("link.csv", "csv", 3)
        self.assertTrue(Path("link.csv").is_symlink() and Path("private.csv").read_text())
        self.assertEqual(Path("private.csv").stat().st_mode & 0o777, 0o600)

    def test_a_what_if_takes_numbers_out_of_frames(self):
        rank = self.client.run("t").chain(12)["rank"].iloc[-1]
        delayed = self.client.what_if("t", delay={"rank": rank, "step": 3, "for": "1ms"})
        self.assertEqual(delayed.id, command("run t --delay rank=40,step=3,for=1ms")["run"])

    def test_a_diff_keeps_what_only_the_longer_run_has(self):
        reply = {"findings": [], "rest": {"steps": 40, "ranks": [5]}}
        with patch.object(self.client, "get", return_value=reply):
            self.assertEqual(self.client.diff("old", "new").attrs["rest"], reply["rest"])

    def test_the_notebook_runs(self):
        notebook = json.loads((Path(__file__).parents[2] / "examples/slow_job.ipynb").read_text())
        names = {}
        for cell in notebook["cells"]:
            if cell["cell_type"] == "code":
                exec("".join(cell["source"]), names)
        self.assertEqual((names["slowest"], names["stall"].ranks), (12, [37]))
        self.assertEqual(names["diff"].ranks[0], [37])

    def test_another_client_takes_the_home_over(self):
        with ripplecast.connect() as second:
            run = second.run("t")
            self.client.close()
            self.assertEqual(len(run.steps()), 30)

    def test_a_killed_python_leaves_no_process(self):
        script = """if True:
            import os, ripplecast
            print(ripplecast.connect()._gateway.url.rsplit(":")[-1], flush=True)
            input()
            os.kill(os.getpid(), 9)"""
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        with subprocess.Popen([sys.executable, "-c", script], **pipes) as python:
            address = "127.0.0.1", int(python.stdout.readline())
            with socket.create_connection(address, timeout=120) as idle:
                idle.sendall(b"HEAD / HTTP/1.1\r\nHost: localhost\r\n\r\n")
                self.assertIn(b"200 OK", idle.recv(4096))
                python.communicate(b"\n")
                self.assertEqual(idle.recv(1), b"")


class Cluster(Answers, unittest.TestCase):
    def setUp(self):
        self.client = directly()

    def test_a_paused_server_is_passed_over(self):
        run, first = self.client.run("t"), json.loads(os.environ["SERVERS"])[0]["pid"]
        os.kill(first, signal.SIGSTOP)
        self.addCleanup(os.kill, first, signal.SIGCONT)
        self.assertEqual(run.why(12)["origin"]["rank"], 40)

    def test_a_wrong_token_or_address_is_named(self):
        with self.assertRaises(ripplecast.Error) as refused:
            directly(token="wrong").traces()
        self.assertEqual(refused.exception.kind, "unauthenticated")
        with self.assertRaisesRegex(ripplecast.Error, "token") as refused:
            ripplecast.connect(token="wrong")
        self.assertEqual(refused.exception.kind, "unauthenticated")
        with socket.socket() as closed:
            closed.bind(("127.0.0.1", 0))
            client = directly(f"127.0.0.1:{closed.getsockname()[1]}")
            self.assertRaisesRegex(ripplecast.Error, "no server answered", client.traces)

    def test_tls_trusts_the_clusters_own_authority(self):
        command("access setup --dir tls --hosts 127.0.0.1")
        line = "ripplecast serve --data alone --access tls --listen 127.0.0.1:0 --alone --threads 1"
        with subprocess.Popen(line.split(), stderr=subprocess.PIPE, text=True) as server:
            try:
                found = (re.search(r"127\.0\.0\.1:[1-9]\d*", said) for said in server.stderr)
                url = f"https://{next(filter(None, found))[0]}"
                directly(url, ca="tls/ca.pem").get("/openapi.json")
                self.assertRaisesRegex(ripplecast.Error, "certificate", directly(url).traces)
            finally:
                server.kill()

    def test_a_reply_that_breaks_off_is_fetched_again(self):
        bodies = [b'{"whole": true}', b'{"whole"']

        class Breaking(BaseHTTPRequestHandler):
            def do_GET(self):
                self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: 15\r\n\r\n" + bodies.pop())

        with HTTPServer(("127.0.0.1", 0), Breaking) as server:
            threading.Thread(target=server.serve_forever, daemon=True).start()
            reply = directly(f"127.0.0.1:{server.server_port}").get("/")
            server.shutdown()
        self.assertEqual(reply, {"whole": True})


class Recordings(unittest.TestCase):
    """The cluster has the traces `bound`, `late` and `timed`."""

    def setUp(self):
        self.client = ripplecast.connect()

    def test_a_profile_has_the_rows_of_the_command_line(self):
        profile = self.client.run("timed").profile(range(41, 61))
        functions = command("profile timed --steps 41..60")["functions"]
        for column in ("function", "critical_ns", "total_ns"):
            self.assertEqual(list(profile[column]), [it[column] for it in functions])
        self.assertIn("late_steps", list(profile.function))

    def test_shared_cores_are_found_and_their_threads_listed(self):
        run = self.client.run("bound")
        first, threads = run.findings().iloc[0], run.threads()
        self.assertEqual(first.cause, "shared-core")
        self.assertEqual(threads.cores.isin([it["cores"] for it in first.binding]).sum(), 6)

    def test_start_up_is_diagnosed_and_compared(self):
        findings = self.client.run("late").findings(start_up=True)
        self.assertIn("read_grid", list(findings.region))
        regions = self.client.diff_start_up("bound", "late")
        self.assertEqual(regions.new_ns.sum(), findings.attrs["total_ns"])
