"""A client that writes a new job each time, and works out the right answers by arithmetic."""

import random
from dataclasses import dataclass, replace

from history import count, expect, gist
from reference import FAULTS
from tools import unique
from trial import Trace

RANKS, STEPS, HALOS = 32, 24, 4
COLLECTIVE_NS, NEAR_NS, FAR_NS, PACK_NS = 5_000, 2_000, 400_000, 100_000


@dataclass(frozen=True)
class Job:
    """Two models on two nodes. A step has two phases with a barrier between, a sum, and halos."""

    ocean_ranks: int
    # Of the ocean and the air, in each phase, for all their ranks together.
    work_ns: tuple
    stall_rank: int
    stall_step: int
    stall_ns: int

    @staticmethod
    def draw():
        def ms(least, most):
            return random.randrange(least, most) * 1_000_000

        work_ns = (ms(300, 400), ms(40, 80)), (ms(40, 80), ms(150, 200))
        return Job(16, work_ns, random.randrange(RANKS), random.randrange(9, 20), ms(200, 900))

    def phases(self, rank, step):
        is_air = rank >= self.ocean_ranks
        ranks = RANKS - self.ocean_ranks if is_air else self.ocean_ranks
        first, second = (ns // ranks for ns in self.work_ns[is_air])
        return first + self.stall_ns * ((rank, step) == (self.stall_rank, self.stall_step)), second

    def total_ns(self, overlap=0.0, barriers=1, far_messages=HALOS, near_messages=1):
        total = 0
        for step in range(STEPS):
            ranks = [self.phases(rank, step) for rank in range(RANKS)]
            met = (max(first for first, _ in ranks) + COLLECTIVE_NS) * barriers
            total += max(max(a + overlap * b, met) + (1 - overlap) * b for a, b in ranks)
        halos = (HALOS + 1) * PACK_NS + far_messages * FAR_NS + near_messages * NEAR_NS
        return round(total) + STEPS * (COLLECTIVE_NS + halos)

    def table(self):
        rows = ["rank,node,step,op,region,start_ns,end_ns,peer,tag,comm,bytes,request"]
        clocks = [0] * RANKS

        def row(rank, op, region, end, rest=",,,,"):
            rows.append(
                f"{rank},{2 * rank // RANKS},{step},{op},{region},{clocks[rank]},{end},{rest}"
            )
            clocks[rank] = end

        for step in range(STEPS):
            for phase, op in enumerate(["barrier", "allreduce"]):
                for rank in range(RANKS):
                    region = f"{'air' if rank >= self.ocean_ranks else 'ocean'}/phase{phase}"
                    row(rank, "compute", region, clocks[rank] + self.phases(rank, step)[phase])
                end = max(clocks) + COLLECTIVE_NS
                for rank in range(RANKS):
                    row(rank, op, "meet", end, f",,0,{8 * phase},")
            for region, flip, ns in [("halo", RANKS // 2, FAR_NS)] * HALOS + [("edge", 1, NEAR_NS)]:
                for rank in range(RANKS):
                    row(rank, "compute", "pack", start := clocks[rank] + PACK_NS)
                    row(rank, "irecv", region, start + 100, f"{rank ^ flip},0,0,8,0")
                    row(rank, "isend", region, start + 200, f"{rank ^ flip},0,0,8,1")
                    row(rank, "wait", region, start + ns, ",,,,0 1")
        assert clocks[0] == self.total_ns()
        return "\n".join(rows) + "\n"


class Stopped(Exception):
    """A command failed, so the turn ends."""


def command(t, words):
    """Only a fault excuses a failure, and only one that says to try again or to make room."""
    if (r := t.cli(words)).ok:
        return r.json
    expect("H8", t.excuses(r), "a command fails: " + gist(r.body.decode()), words, r)
    raise Stopped


def check_stall(t, job, name):
    gain_ns = job.total_ns() - replace(job, stall_ns=0).total_ns()
    origin = command(t, f"why {name} --step {job.stall_step}")["origin"] or {}
    found = [origin.get(key) for key in ("rank", "step", "gain_ns")]
    wanted = [job.stall_rank, job.stall_step, gain_ns]
    # The peers' time, from which the excess counts, is stored rounded.
    is_right = found == wanted and abs(origin["excess_ns"] - job.stall_ns) < 10_000
    expect("K1", is_right, "why misses the planted stall", job, origin, wanted)
    for _ in range(2):
        findings = command(t, f"diagnose {name}")["findings"]
        found = [
            (it["ranks"], it["first_step"], it["gain_ns"])
            for it in findings
            if it["kind"] in FAULTS
        ]
        wanted = [([job.stall_rank], job.stall_step, gain_ns)]
        expect("K1 Q10", found == wanted, "diagnose misses the planted stall", job, found, wanted)


def check_exact_changes(t, job, name):
    longer = replace(job, stall_ns=job.stall_ns + 77_777)
    delay = f"--delay rank={job.stall_rank},step={job.stall_step},for=77777ns"
    for flags, wanted in [
        (delay, longer.total_ns()),
        (f"--remove-stall step={job.stall_step}", replace(job, stall_ns=0).total_ns()),
        ("--slow-compute region=pack,by=100%", job.total_ns() + STEPS * (HALOS + 1) * PACK_NS),
    ]:
        found = command(t, f"run {name} {flags}")["total_ns"]
        expect("K2", found == wanted, "a prediction is wrong", job, flags, found, wanted)


def is_near(job, total_ns, wanted_ns):
    return abs(total_ns - wanted_ns) <= abs(job.total_ns() - wanted_ns) / 10


def check_other_programs(t, job, name):
    for flags, wanted in [
        ("--drop call=barrier", job.total_ns(barriers=0)),
        ("--overlap call=barrier,share=50%", job.total_ns(overlap=0.5)),
        (f"--merge region=halo,every={HALOS}", job.total_ns(far_messages=1)),
        ("--place order=cyclic", job.total_ns(far_messages=1, near_messages=HALOS)),
    ]:
        found = command(t, f"run {name} {flags}")["total_ns"]
        what = f"{flags.split()[0]} is over a tenth off"
        expect("K3", is_near(job, found, wanted), what, job, found, wanted)


def check_advice(t, job, name):
    advice = command(t, f"advise {name}")["advice"]
    drops = [job.total_ns() - it["gain_ns"] for it in advice if it["kind"] == "drop"]
    is_right = len(drops) == 1 and is_near(job, drops[0], job.total_ns(barriers=0))
    expect("K3", is_right, "advise misses the needless barrier", job, advice)
    it = random.choice(advice)
    run = command(t, f"run {name} --fresh {' '.join(it['scenario'])}")
    gain_ns = job.total_ns() - run["total_ns"]
    expect("X3", gain_ns == it["gain_ns"], "advice's flags gain otherwise", gain_ns, it)


def check_layout(t, job, names):
    it = command(t, f"layout {' '.join(names)}")
    totals = {n: replace(job, ocean_ranks=n).total_ns() for n in range(1, RANKS)}
    wanted = totals[it["components"][0]["ranks"]]
    is_right = wanted <= 1.01 * min(totals.values()) and is_near(job, it["total_ns"], wanted)
    expect("K4", is_right, "layout misses the best split, or its time", job, it, totals)
    run = command(t, f"run {names[0]} --fresh {' '.join(it['scenario'])}")
    expect("X4", run["total_ns"] == it["total_ns"], "a layout's flags give another time", it, run)


def check(t, has_new_commands=True):
    job, names = Job.draw(), []

    def bring(job):
        names.append(name := unique("planted-"))
        (path := t.folder / f"{name}.csv").write_text(job.table())
        try:
            total_ns = command(t, f"import {path} --name {name}")["total_ns"]
        finally:
            path.unlink()
        expect("K2", total_ns == job.total_ns(), "a table has another length", job, total_ns)
        t.progress()
        return name

    try:
        name = bring(job)
        checks = [check_stall, check_exact_changes]
        for one in checks + [check_other_programs, check_advice] * has_new_commands:
            one(t, job, name)
            t.progress()
        if has_new_commands:
            job = replace(job, stall_ns=0)
            check_layout(t, job, [bring(replace(job, ocean_ranks=n)) for n in (16, 26)])
        count("planted jobs")
    except Stopped:
        pass
    for name in names:
        if (r := t.call("GET", f"/v1/traces/{name}")).ok:
            t.delete(Trace(name, id=r.json["id"]))
