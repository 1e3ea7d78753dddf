#!/usr/bin/env python3
"""Runs the audit's clients and checks against a new cluster that someone else runs and breaks.

Exits as run.py does. README.md has the rest.
"""

import argparse
import json
import os
import pickle
import signal
import ssl
import sys
import time
from pathlib import Path

import history
import scenes
import upgrades
from clients import admin, chunks, runs, traces
from cluster import Cluster
from history import count, expect, record
from nemesis import endure
from reference import WIDE
from restores import check_backups
from tools import now, say, spawn, until
from trial import Fault, Trial


class OutsideCluster(Cluster):
    """Which of its servers run is not known, so all are called."""

    def __init__(self, binary, folder, addresses, access):
        super().__init__(binary, folder, len(addresses), watch=history.watch)
        self.addresses, self.ca = addresses, access / "ca.pem"
        self.tls = ssl.create_default_context(cafile=self.ca)
        self.token = (access / "admin.token").read_text().strip()

    def address(self, i):
        return self.addresses[i]

    def running(self):
        return list(range(self.size))


def follow_faults(t, path):
    """Tells the trial of each fault in the file as it begins, until the last line's time."""
    taken = 0
    while True:
        lines = path.read_text().split("\n")[:-1] if path.exists() else []
        if taken == len(lines) or (it := json.loads(lines[taken]))["start"] > time.time():
            time.sleep(0.1)
            continue
        if it["kind"] == "over":
            return
        taken += 1
        start, end = (now() + it[key] - time.time() for key in ("start", "end"))
        t.faults.append(Fault(it["kind"], it["servers"][0], start, end))
        count("faults")
        count(f"fault: {it['kind']}")
        record(fault=it["kind"], servers=it["servers"], until=end)
        if it.get("lasting"):
            sound = [i for i in t.members if i not in it["servers"]]
            spawn(t.work, endure, it["kind"], it["servers"][0], sound)


def faults(t, asked):
    scenes.load(t)
    wide = traces.bring(t, WIDE, WIDE)
    admin.check_voters(t)
    scenes.start_clients(t)
    for _ in range(3):
        t.repeat(runs.submit, 0.5, wide)
    for writer in range(4, 8):
        t.repeat(chunks.upload, 0.04, writer, [])
    say("ready for faults")
    follow_faults(t, asked.faults)
    t.stop_clients()
    admin.check_voters(t)
    chunks.repeat_saved(t, chunks.some_saved(t))
    admin.back_up_twice(t)
    scenes.read_back_and_delete(t)
    say("finished with the cluster")
    check_backups(t)


def handover(t, asked):
    first = t.call("GET", "/v1/cluster").json["release"]

    def is_upgraded():
        status = t.cluster.status()
        return status.get("healthy") and all(it["release"] != first for it in status["servers"])

    def wait_for_upgrade():
        say("ready for the upgrade")
        expect("O13", until(is_upgraded, asked.seconds, 3), "an upgrade does not end")

    upgrades.hand_over(t, asked.binary.resolve(), wait_for_upgrade)
    t.stop_clients()
    scenes.read_back_and_delete(t)


def play(asked):
    truth = pickle.loads((asked.reference / "truth.pickle").read_bytes())
    binary, addresses = (asked.earlier or asked.binary).resolve(), asked.servers.split(",")
    c = OutsideCluster(binary, asked.folder / "cluster", addresses, asked.access)
    assert c.healthy(180), c.status()
    t = Trial(c, list(range(c.size)), truth, asked.folder)
    t.open_ledger()
    (handover if asked.earlier else faults)(t, asked)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("folder", type=Path, help="a new one, for the record")
    parser.add_argument("--servers", required=True, help="all their HOST:PORT, with commas")
    parser.add_argument("--access", type=Path, required=True, help="has ca.pem and admin.token")
    parser.add_argument("--reference", type=Path, required=True, help="the folder that run.py made")
    scene = parser.add_mutually_exclusive_group(required=True)
    scene.add_argument("--faults", type=Path, help="the file that lists the faults")
    scene.add_argument("--earlier", type=Path, help="the release that the servers begin with")
    parser.add_argument("--seconds", type=int, default=1800, help="to wait for the upgrade")
    asked = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    scenes.allow_open_files()
    try:
        history.guarded(play, asked)
    finally:
        history.save(asked.folder)
    say("counts", dict(history.counts), "broken", dict(history.broken))
    sys.stdout.flush()
    # After an error, clients may still be calling.
    os._exit(1 if history.broken else 2 if history.counts["errors of the audit"] else 0)


if __name__ == "__main__":
    main()
