"""The faults. Disks are lost one at a time: the next once no copy is missing."""

import random
import re
import shutil
import signal
import threading
import time

from clients import runs, traces
from history import count, expect, record, timed
from reference import INPUTS
from tools import now, pmap, say, sh, spawn, until
from trial import Fault
from wire import batch, chunk

# With one of these in place, the other servers must go on.
LASTING = [
    "kill", "term", "power", "pause", "cut", "cannot call", "cannot be called", "cut a pair",
    "lossy", "narrow", "refused", "slow disk", "hung disk", "failing writes", "failing syncs",
    "failing reads", "stutter", "full", "descriptors",
]  # fmt: skip
PASSING = [
    "kill two", "kill all", "power all", "term all", "pause all", "cut a minority", "bridge",
    "full two", "full all", "no cache", "flip cache", "flap", "move all", "clock", "reset", "grow",
    "descriptors all", "herd",
]  # fmt: skip
LOSSES = [
    "wipe", "old copy", "flip packs", "flip raft", "drain", "forget", "lose control",
    "drain meanwhile", "older self",
]  # fmt: skip
ZONES = ["wipe zone", "cut zone", "power zone", "pause zone"]
ALL = LASTING + PASSING + LOSSES + ["kill", "power"] * 2 + ["pause", "cut", "old copy", "wipe"]
SCRUB_S = 12


def is_loss(kind):
    return kind in LOSSES or kind == "wipe zone"


class Nemesis:
    def __init__(self, trial, seed):
        self.trial, self.cluster, self.members = trial, trial.cluster, trial.members
        self.dice, self.spare = random.Random(seed), trial.cluster.size - 1
        # Servers that may end by themselves: with a failing disk, or once they are drained.
        self.sick, self.draining = set(), set()
        self.copied, self.copy_folder = None, trial.cluster.images / "copy"
        self.mending, self.threads = threading.Event(), []

    def rage(self, kinds, seconds, lasting=False):
        """Inflicts up to three faults at once, or one that lasts until all work has been tried."""
        t, dice = self.trial, self.dice
        deck, end, rounds = [], now() + seconds, 0
        while now() < end:
            drawn, rounds = [], rounds + 1
            for _ in range(1 if lasting else dice.randint(1, 3)):
                deck = deck or dice.sample(kinds, len(kinds))
                if not (is_loss(deck[-1]) and any(map(is_loss, drawn))):
                    drawn.append(deck.pop())
            drawn.sort(key=is_loss, reverse=True)
            i = self.aim()
            if is_loss(drawn[0]):
                i = self.prepare_loss(drawn[0], i)
                if not expect(
                    "S7",
                    t.has_all_copies(),
                    "copies are not made again",
                    self.cluster.status(),
                    t.faults[-3:],
                ):
                    continue
            for kind in drawn:
                self.inflict(kind, i)
                if lasting:
                    hit = self.victims(kind, i)
                    endure(t, kind, i, [j for j in self.cluster.running() if j not in hit])
                time.sleep(dice.choice([0, 0.3, 1.5]))
                if dice.random() >= 0.2 or i not in self.members:
                    i = dice.choice(self.members)
            if not lasting:
                time.sleep(dice.choice([0.2, 1, 2.5, 4, 8]))
            self.mend()
            time.sleep(dice.choice([0, 0.5, 2, 3]) + SCRUB_S * ("flip packs" in drawn))
            if rounds % 8 == 0 or lasting:
                t.rest()
                if "old copy" in kinds and self.copied is None:
                    self.copy(dice.choice(self.members))

    def aim(self):
        """Often the Raft leader, or a job's."""
        roll, i = self.dice.random(), None
        if roll < 0.3:
            status = self.cluster.status()
            for server in status.get("servers", []):
                if server["id"] == status["leader"]:
                    i = self.cluster.index(server["address"])
        elif roll < 0.65:
            i = self.dice.choice(self.job_leaders() or [None])
        return i if i in self.members else self.dice.choice(self.members)

    def job_leaders(self):
        replies = pmap(
            lambda i: self.cluster.ask(i, "GET", "/metrics", timeout=1), self.cluster.running()
        )
        return [r.server for r in replies if re.search(rb"\nripplecast_jobs_led [1-9]", r.body)]

    def prepare_loss(self, kind, i):
        """Returns the server that it will hit."""
        if kind == "old copy":
            if self.copied is None:
                self.copy(i)
                time.sleep(4)
            return self.copied
        if kind == "older self":
            # The copy is from before the server was wiped, and joined under another id.
            self.copy(i)
            self.trial.has_all_copies()
            self.inflict("wipe", i)
            self.start(i)
            time.sleep(self.dice.choice([2, 7]))
            return i
        if kind == "drain" and self.spare in self.members and self.copied != self.spare:
            return self.spare
        if self.copied == i:
            self.copied = None
        return i

    def copy(self, i):
        shutil.rmtree(self.copy_folder, ignore_errors=True)
        self.cluster.pause(i)
        time.sleep(0.1)
        shutil.copytree(self.cluster.data(i), self.copy_folder)
        self.cluster.resume(i)
        self.copied = i

    def victims(self, kind, i):
        if kind.endswith(" all"):
            return list(self.members)
        if kind.endswith(" zone"):
            return [j for j in self.members if self.cluster.zones[j] == self.cluster.zones[i]]
        if kind.endswith(" two") or kind == "no cache":
            return [i, self.dice.choice([j for j in self.members if j != i])]
        return [i]

    def kill(self, *servers, how=signal.SIGKILL):
        self.cluster.kill(*servers, how=how)
        self.trial.dead_since.update(dict.fromkeys(servers, now()))

    def start(self, i):
        c, process = self.cluster, self.cluster.processes[i]
        if process and process.poll() == 0 and i in self.draining:
            return
        if process and not c.up(i):
            expect(
                "M10 R2",
                i in self.sick,
                "a server ended by itself",
                i,
                process.returncode,
                c.log(i)[-600:],
            )
            c.kill(i)
        if not c.processes[i]:
            self.trial.dead_since.pop(i, None)
            c.start(i)

    def inflict(self, kind, i):
        hit = self.victims(kind, i)
        self.trial.faults.append(Fault(kind, i))
        count("faults")
        count(f"fault: {kind}")
        record(fault=kind, servers=hit)
        if is_loss(kind):
            self.lose_disk(kind, i, hit)
            if self.dice.random() < 0.5 and i in self.members:
                self.start(i)
        else:
            done = (
                self.break_link(kind, i, hit)
                or self.break_disk(kind, hit)
                or self.break_process(kind, i, hit)
            )
            assert done, f"there is no fault {kind!r}"

    def break_link(self, kind, i, hit):
        c, dice, rest = self.cluster, self.dice, [j for j in self.members if j != i]
        if kind in ("cut", "cut zone"):
            c.isolate(hit)
        elif kind == "cut a minority":
            c.isolate([i, *dice.sample(rest, len(rest) // 2 - 1)])
        elif kind == "cannot call":
            c.cut([i], rest, both_ways=False)
        elif kind == "cannot be called":
            c.cut(rest, [i], both_ways=False)
        elif kind == "cut a pair":
            c.cut([i], [dice.choice(rest)])
        elif kind == "bridge":
            c.cut(rest[: len(rest) // 2], rest[len(rest) // 2 :])
        elif kind == "lossy":
            c.isolate(hit, f"numgen random mod 100 lt {dice.choice([3, 10, 30])} drop")
        elif kind == "narrow":
            c.isolate(hit, "limit rate over 1 mbytes/second drop")
        elif kind == "refused":
            c.isolate(hit, "reject with tcp reset")
        elif kind == "reset":
            action = "numgen random mod 1000 lt 3 reject with tcp reset"
            c.cut(self.members, self.members, action, both_ways=False)
        else:
            return False
        return True

    def break_disk(self, kind, hit):
        c, dice, verb = self.cluster, self.dice, kind.split()[0]
        if kind.endswith(" cache"):
            self.kill(*hit)
        for i in hit:
            if verb == "full":
                c.fill(i, dice.choice([0, 0, 20 << 20]))
            elif verb == "descriptors":
                self.sick.add(i)
                c.limit_descriptors(i, dice.choice([0, 3, 10]))
            elif verb == "failing":
                self.sick.add(i)
                c.turn(i, **{"fail_" + kind.split()[1][:-1]: dice.choice([10, 100])})
            elif kind == "slow disk":
                c.turn(i, sync_ms=dice.choice([100, 450]), io_ms=dice.choice([5, 50]))
            elif kind == "hung disk":
                c.turn(i, hang=1)
            elif kind == "no cache":
                shutil.rmtree(c.data(i) / "store/cache", ignore_errors=True)
                self.start(i)
            elif kind == "flip cache":
                self.flip_bits(i, "store/cache", 30)
                self.start(i)
            else:
                return False
        return True

    def break_process(self, kind, i, hit):
        c, dice, verb = self.cluster, self.dice, kind.split()[0]
        if verb == "kill":
            self.kill(*hit)
        elif verb == "term":
            start = now()
            for j in hit:
                c.release(j)
            self.kill(*hit, how=signal.SIGTERM)
            timed("SIGTERM", start)
        elif verb == "power":
            self.kill(*hit)
            c.cut_power(*hit)
        elif verb == "pause":
            for j in filter(c.up, hit):
                c.pause(j)
        elif kind == "clock":
            c.turn(i, clock_s=dice.choice([-3600, -30, 0, 0, 30, 3600]))
        elif kind == "stutter":
            if c.up(i):
                self.threads.append(spawn(self.stutter, c.processes[i]))
        elif kind == "flap":
            for _ in range(3):
                self.kill(leader := (self.job_leaders() or [i])[0])
                time.sleep(dice.random() * 0.5)
                self.start(leader)
                time.sleep(dice.random() * 2)
        elif kind == "move all":
            self.kill(*hit)
            self.trial.dead_since.clear()
            for j, port in zip(hit, dice.sample([c.ports[j] for j in hit], len(hit))):
                c.ports[j] = port
            c.set_firewall()
            for j in dice.sample(hit, len(hit) - 1):
                self.start(j)
        elif kind == "grow":
            if self.spare not in self.members:
                self.members.append(self.spare)
                self.start(self.spare)
        elif kind == "herd":
            clients = [runs.question] * 3 + [traces.ask_by_name, runs.run_and_delete]
            for client in dice.choices(clients, k=300):
                spawn(self.trial.work, client)
        else:
            return False
        return True

    def lose_disk(self, kind, i, hit):
        c, t = self.cluster, self.trial
        path = f"/v1/servers/{c.address(i)}"
        if kind.startswith("drain"):
            r = t.call("POST", f"{path}/drain", patience=60)
            if expect("O9", r.ok, "a drain is refused", r):
                self.draining.add(i)
                if kind == "drain" and self.finish_drain(i) and i == self.spare:
                    self.members.remove(i)
            return
        self.kill(*hit)
        if kind == "lose control":
            shutil.rmtree(c.data(i) / "control")
        elif kind == "flip packs":
            self.flip_bits(i, "store/packs", 20)
        elif kind == "flip raft":
            self.flip_bits(i, "control", 3)
        else:
            for j in hit:
                c.wipe(j)
        if kind in ("old copy", "older self"):
            shutil.copytree(self.copy_folder, c.data(i))
            sh("sync", "-f", c.disk(i))
            self.copied = None
        elif kind == "forget":
            time.sleep(3)
            r = t.call("POST", f"{path}/forget", patience=20)
            expect("O10", r.status in (200, 404), "forget fails", r)

    def finish_drain(self, i):
        c, process = self.cluster, self.cluster.processes[i]
        self.draining.remove(i)
        until(lambda: process.poll() is not None, 120)
        if expect(
            "O9",
            process.returncode == 0,
            "a drain does not end well",
            i,
            c.status(),
            c.log(i)[-500:],
        ):
            c.wipe(i)
        return process.returncode == 0

    def flip_bits(self, i, folder, bits):
        paths = (self.cluster.data(i) / folder).rglob("*")
        files = [it for it in paths if it.is_file() and it.stat().st_size]
        for path in self.dice.choices(files, k=bits) if files else []:
            with open(path, "rb+", buffering=0) as file:
                at = file.seek(self.dice.randrange(path.stat().st_size))
                flipped = file.read(1)[0] ^ 1 << self.dice.randrange(8)
                file.seek(at)
                file.write(bytes([flipped]))
        sh("sync", "-f", self.cluster.disk(i))

    def stutter(self, process):
        while not self.mending.wait(0.1):
            process.send_signal(signal.SIGSTOP)
            time.sleep(0.4)
            process.send_signal(signal.SIGCONT)

    def mend(self):
        c = self.cluster
        self.mending.set()
        while self.threads:
            self.threads.pop().join()
        self.mending.clear()
        c.heal()
        for i in range(c.size):
            c.unfill(i)
            c.release(i)
        time.sleep(0.2 * bool(self.sick))
        for i in self.dice.sample(self.members, len(self.members)):
            self.start(i)
        self.sick.clear()
        for i in list(self.draining):
            self.finish_drain(i)
            self.start(i)
        for fault in self.trial.faults:
            fault.end = min(fault.end, now())


def endure(t, kind, i, sound):
    """While the fault stays, the other servers must do every kind of work."""
    c, number = t.cluster, len(t.faults)
    chunks = batch(chunk(rank, 9_000_000 + number, b"x") for rank in range(0, 1024, 16))

    def call(*words):
        return c.call(*words, servers=sound, patience=60, timeout=8).ok

    def cli(*commands):
        return all(c.cli(words, sound, 60).ok for words in commands)

    jobs = {
        "read": (call, "GET", "/v1/traces/ocean"),
        "upload": (call, "POST", f"/v1/uploads/{t.open_traces[0]}/chunks", chunks),
        "run": (cli, "run uncut --jitter share=1% --fresh"),
        "question": (cli, f"waits ring --steps {number % 20}..29 --ranks {number}.."),
        "import": (cli, f"{INPUTS['ocean']} --name endure{number}", f"delete endure{number}"),
    }
    promises = "Z2" if kind in ZONES else "M1 M3 M4 M5"

    def twice(name):
        for _ in range(2):
            start, (how, *words) = now(), jobs[name]
            is_done = how(*words)
            timed(f"{name}, in a lasting fault", start)
            if not expect(
                promises, is_done, f"no {name} within 60 s of: {kind}", i, c.status(sound)
            ):
                return
            time.sleep(2.5)

    say("enduring", kind, "on", i)
    pmap(twice, jobs)
