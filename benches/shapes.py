"""Event tables of jobs that the generator has no pattern for, each at any scale.

A shape at scale 10 has ten times the events that it has at scale 1, which is up to 10 million.
Each has one stall, so that `why` and `stalls` have something to find.
"""

from __future__ import annotations

import random
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import TextIO

CALL_NS = 250
FLIGHT_NS = 1500
STALL_NS = 300_000_000
NODE_RANKS = 32


class Job:
    """Ranks with a clock each. A send must be written before its receive."""

    def __init__(self, file: TextIO, seed: int) -> None:
        self.write, self.draw = file.write, random.Random(seed)
        self.clocks: list[int] = []
        self.step = ""
        # The rank and step of the stall, and whether it is still to come.
        self.origin, self.is_due = (0, 0), False
        self.write("rank,node,step,op,region,start_ns,end_ns,peer,tag,comm,bytes,request\n")

    def steps(self, ranks: int, steps: int, stalled: int) -> Iterator[int]:
        self.clocks, self.origin = [0] * ranks, (stalled, steps * 2 // 3)
        for step in range(steps):
            self.step, self.is_due = str(step), step == self.origin[1]
            yield step
        self.step = ""

    def call(self, rank: int, op: str, cells: str, ready_ns: int = 0) -> int:
        """Returns when a message that it sends arrives. `cells` are those from `peer` on."""
        start = self.clocks[rank]
        end = self.clocks[rank] = max(start, ready_ns) + CALL_NS
        self.write(f"{rank},{rank // NODE_RANKS},{self.step},{op},mpi,{start},{end},{cells}\n")
        return start + FLIGHT_NS

    def compute(self, rank: int, ns: int, region: str = "work") -> None:
        start = self.clocks[rank]
        end = start + int(ns * (0.98 + 0.04 * self.draw.random()))
        if self.is_due and rank == self.origin[0]:
            end, self.is_due = end + STALL_NS, False
        self.clocks[rank] = end
        self.write(f"{rank},{rank // NODE_RANKS},{self.step},compute,{region},{start},{end},,,,,\n")

    def send(self, rank: int, peer: int, tag: int = 0) -> int:
        return self.call(rank, "send", f"{peer},{tag},0,1024,")

    def recv(self, rank: int, peer: int, arrival_ns: int, tag: int = 0) -> None:
        self.call(rank, "recv", f"{peer},{tag},0,1024,", arrival_ns)

    def collective(self, ranks: Iterable[int], op: str = "allreduce", comm: int = 0) -> None:
        members = list(ranks)
        last_ns = max(self.clocks[rank] for rank in members)
        for rank in members:
            self.call(rank, op, f",,{comm},8,", last_ns + 4 * FLIGHT_NS)

    def exchange(self, messages: list[tuple[int, int]]) -> None:
        """Non-blocking messages, each from one rank to another, and one wait on every rank."""
        requests, ready_ns = [0] * len(self.clocks), [0] * len(self.clocks)
        for sender, receiver in messages:
            self.call(receiver, "irecv", f"{sender},0,0,1024,{requests[receiver]}")
            requests[receiver] += 1
        for sender, receiver in messages:
            arrival_ns = self.call(sender, "isend", f"{receiver},0,0,1024,{requests[sender]}")
            requests[sender] += 1
            ready_ns[receiver] = max(ready_ns[receiver], arrival_ns)
        for rank, count in enumerate(requests):
            if count:
                self.call(rank, "wait", ",,,," + " ".join(map(str, range(count))), ready_ns[rank])

    def compute_all(self, ranks: int, ns: int, region: str = "work") -> None:
        for rank in range(ranks):
            self.compute(rank, ns, region)

    def shift(self, ranks: int, tag: int = 0) -> None:
        """Each rank sends to the next in a ring."""
        arrivals_ns = [self.send(rank, (rank + 1) % ranks, tag) for rank in range(ranks)]
        for rank in range(ranks):
            self.recv(rank, (rank - 1) % ranks, arrivals_ns[rank - 1], tag)


def pipeline(job: Job, scale: int) -> None:
    """1,024 stages a scale, with 300 items in flight."""
    ranks = 1024 * scale
    for _ in job.steps(ranks, 300, ranks // 3):
        arrival_ns = 0
        for rank in range(ranks):
            if rank > 0:
                job.recv(rank, rank - 1, arrival_ns)
            job.compute(rank, 1_000_000)
            if rank + 1 < ranks:
                arrival_ns = job.send(rank, rank + 1)


def output(job: Job, scale: int) -> None:
    """248 ranks that step, and 8 output servers that have no steps."""
    for _ in job.steps(256, 600 * scale, 77):
        job.compute_all(248, 3_000_000)
        job.shift(248)
        job.collective(range(248), comm=1)
        arrivals_ns = [job.send(rank, 248 + rank % 8, 1) for rank in range(248)]
        job.step = ""
        for rank, arrival_ns in enumerate(arrivals_ns):
            job.recv(248 + rank % 8, rank, arrival_ns, 1)
        for server in range(248, 256):
            job.compute(server, 1_000_000, "write")


def chain(job: Job, scale: int) -> None:
    """One token goes round 1,024 ranks in each step, and only its holder works."""
    steps, arrival_ns = 300 * scale, 0
    for step in job.steps(1024, steps, 417):
        for rank in range(1024):
            if step or rank:
                job.recv(rank, (rank - 1) % 1024, arrival_ns)
            job.compute(rank, 10_000)
            if step + 1 < steps or rank < 1023:
                arrival_ns = job.send(rank, (rank + 1) % 1024)


def isends(job: Job, scale: int) -> None:
    """One isend a step, and a single wait for them all at the end."""
    steps = 1300 * scale
    for step in job.steps(256, steps, 77):
        job.compute_all(256, 1_000_000)
        cells = [f"{(rank + 1) % 256},0,0,131072,{step}" for rank in range(256)]
        arrivals_ns = [job.call(rank, "isend", cells[rank]) for rank in range(256)]
        for rank in range(256):
            job.call(rank, "recv", f"{(rank - 1) % 256},0,0,131072,", arrivals_ns[rank - 1])
    last_ns = max(job.clocks)
    for rank in range(256):
        job.call(rank, "wait", ",,,," + " ".join(map(str, range(steps))), last_ns)


def communicators(job: Job, scale: int) -> None:
    """Each step splits 256 ranks into four new communicators."""
    ranks = list(range(256))
    for step in job.steps(256, 1200 * scale, 77):
        job.compute_all(256, 1_000_000)
        job.collective(range(256), "comm_split")
        job.draw.shuffle(ranks)
        for part in range(4):
            job.collective(ranks[part::4], comm=1 + 4 * step + part)


def alltoall(job: Job, scale: int) -> None:
    """Every rank sends to every other, point to point."""
    ranks = round(280 * scale**0.5)
    messages = [(rank, (rank + by) % ranks) for by in range(1, ranks) for rank in range(ranks)]
    for _ in job.steps(ranks, 6, 77):
        job.compute_all(ranks, 10_000_000)
        job.exchange(messages)


def million(job: Job, scale: int) -> None:
    """100,000 ranks a scale, with a few events each."""
    ranks = 100_000 * scale
    for _ in job.steps(ranks, 5, ranks // 3):
        job.compute_all(ranks, 10_000_000)
        job.collective(range(ranks))


def irregular(job: Job, scale: int) -> None:
    """4,096 ranks that draw new partners, near and far, for each of a step's two exchanges."""
    ranks, draw = 4096, job.draw
    for _ in job.steps(ranks, 14 * scale, 417):
        for region in "advect", "migrate":
            job.compute_all(ranks, 2_000_000, region)
            messages = [
                (rank, (rank + draw.randint(1, 64 if draw.random() < 0.8 else ranks - 1)) % ranks)
                for rank in range(ranks)
                for _ in range(draw.randint(1, 5))
            ]
            job.exchange(messages)
        job.collective(range(ranks))


def farm(job: Job, scale: int) -> None:
    """Rank 0 hands a task to each of 255 workers in each step, and collects the results."""
    for _ in job.steps(256, 700 * scale, 77):
        results = []
        for worker in range(1, 256):
            job.recv(worker, 0, job.send(0, worker))
            job.compute(worker, 5_000_000)
            results.append((job.send(worker, 0), worker))
        for arrival_ns, worker in sorted(results):
            job.recv(0, worker, arrival_ns)


def names(job: Job, scale: int) -> None:
    """A new region and a new tag in each step."""
    for step in job.steps(128, 2000 * scale, 77):
        job.compute_all(128, 1_000_000, f"block-{step}")
        job.shift(128, step)
        job.collective(range(128))


def long_steps(job: Job, scale: int) -> None:
    """Six steps, whatever their length."""
    for _ in job.steps(256, 6, 77):
        for _ in range(200 * scale):
            job.compute_all(256, 100_000)
            job.shift(256)


SHAPES: dict[str, Callable[[Job, int], None]] = {
    shape.__name__: shape
    for shape in (
        *(pipeline, output, chain, isends, communicators, alltoall),
        *(million, irregular, farm, names, long_steps),
    )
}


def table(shape: str, scale: int, seed: int, folder: Path) -> tuple[Path, tuple[int, int]]:
    """A table in `folder`, unless it is there already, and the rank and step of its stall."""
    path = folder / f"{shape}-{scale}-{seed}.csv"
    note = path.with_suffix(".origin")
    if not (path.exists() and note.exists()):
        with path.open("w") as file:
            job = Job(file, seed)
            SHAPES[shape](job, scale)
        note.write_text("{} {}".format(*job.origin))
    rank, step = map(int, note.read_text().split())
    return path, (rank, step)
