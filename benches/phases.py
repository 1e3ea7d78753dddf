"""Says from the servers' records where a command's time went.

A phase is a stretch of time in which some server answers one kind of call.
"""

from __future__ import annotations

from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from statistics import median

from activity import Record, Recording

# Shorter phases are left out, as a share of their command.
LEAST_SHARE = 0.04
# These calls serve phases, and are none themselves.
ASIDES = ("store.", "job.", "hot.")
# The hour, and the machines that its times are predicted for.
HOUR_EVENTS, MACHINES, BYTE_SECONDS = 40e9, 300, 40e-9
HEADER = (
    "| Phase | Servers | Began | Half | 90% | Last | Computing | Sending | Disk | Stolen "
    "| Waiting, and for what | The last ones, against the median |\n" + "|---" * 12 + "|"
)


@dataclass
class Part:
    """One server's part in a phase."""

    record: Record
    start: float
    end: float


@dataclass
class Phase:
    name: str
    parts: list[Part]

    @property
    def start(self) -> float:
        return min(it.start for it in self.parts)

    def done_by(self, share: float) -> float:
        ends = sorted(it.end for it in self.parts)
        return ends[min(int(len(ends) * share), len(ends) - 1)]

    def shares(self) -> tuple[Counter[str], Counter[str]]:
        """Of the cores' time until 90% of the servers are done: its uses, and its waits."""
        start, end = self.start, self.done_by(0.9)
        whole = (end - start) * sum(it.record.cores for it in self.parts)
        uses: Counter[str] = Counter()
        waits: Counter[str] = Counter()
        for part in self.parts:
            for it, share in part.record.between(start, end):
                spent = (it.computing, it.sending, it.disk, it.stolen)
                idle = (it.end - it.start) * part.record.cores - sum(spent)
                if it.end <= part.start:
                    reason = "its first task"
                elif it.start >= part.end:
                    reason = "others to finish"
                elif it.asking:
                    reason = "replies to " + min(it.asking, key=lambda name: name == self.name)
                else:
                    reason = "its task's inputs" if self.name in it.answering else "more tasks"
                for use, seconds in zip(USES, spent, strict=True):
                    uses[use] += round(seconds * share / whole * 1e9)
                waits[reason] += round(idle * share / whole * 1e9)
        return uses, waits

    def last_ones(self) -> str:
        late = [it for it in self.parts if it.end >= self.done_by(0.9)]
        late = sorted(late, key=lambda it: it.end)[-max(len(self.parts) // 30, 1) :]

        def figures(parts: list[Part]) -> list[float]:
            each = [
                (it.record.cpu(it.start, it.end), it.record.probe_ns, it.start, it.end - it.start)
                for it in parts
            ]
            return [median(column) for column in zip(*each, strict=True)]

        (cpu, probe, start, span), usual = figures(late), figures(self.parts)
        return (
            f"CPU {cpu:.2f} s for {usual[0]:.2f}, speed {usual[1] / probe:.2f}, "
            f"began {start - usual[2]:+.2f} s, idle {max(span - cpu, 0):.2f} s"
        )

    def row(self, origin: float) -> str:
        uses, waits = self.shares()
        times = [self.start, *map(self.done_by, (0.5, 0.9, 1))]
        reasons = [f"{n / 1e9:.0%} {it}" for it, n in waits.most_common(3) if n >= 0.02e9]
        cells = [
            f"`{self.name}`",
            str(len(self.parts)),
            *(f"{it - origin:.2f}" for it in times),
            *(f"{max(uses[it], 0) / 1e9:.0%}" for it in USES),
            ", ".join(reasons),
            self.last_ones() if len(self.parts) > 1 else "",
        ]
        return f"| {' | '.join(cells)} |"


USES = ("computing", "sending", "disk", "stolen")


def phases(made: Recording, start: float, end: float) -> Iterator[Phase]:
    busy: dict[str, list[Part]] = {}
    for record in made.records:
        for it, share in record.between(start, end):
            for name in it.answering if share else ():
                part = Part(record, max(it.start, start), min(it.end, end))
                busy.setdefault(name, []).append(part)
    for name, pieces in busy.items():
        parts: dict[str, Part] = {}
        reached = start
        for piece in sorted(pieces, key=lambda it: it.start):
            if parts and piece.start > reached:
                yield Phase(name, list(parts.values()))
                parts = {}
            parts.setdefault(piece.record.name, piece).end = piece.end
            reached = max(reached, piece.end)
        yield Phase(name, list(parts.values()))


@dataclass
class Work:
    """Of all servers during one command, in seconds."""

    seconds: float
    cpu: float
    busiest: float
    # Spent while one server did over half of all that was done.
    serial: float
    # In which no server did anything.
    idle: float
    sent_bytes: float
    most_bytes: float
    cores: int

    @classmethod
    def of(cls, made: Recording, start: float, end: float) -> Work:
        serial = idle = 0.0
        count = max(round((end - start) / made.period), 1)
        width = (end - start) / count
        # Servers that do nothing still answer pings, and take samples.
        floor = 0.1 * width
        for at in (start + width * k for k in range(count)):
            cpus = [it.cpu(at, at + width) for it in made.records]
            if max(cpus) < floor:
                idle += width
            elif max(cpus) > sum(it for it in cpus if it >= floor) / 2:
                serial += min(max(cpus), width)
        cpus = [it.cpu(start, end) for it in made.records]
        sent = [it.sent_bytes(start, end) for it in made.records]
        cores = sum(it.cores for it in made.records)
        return cls(end - start, sum(cpus), max(cpus), serial, idle, sum(sent), max(sent), cores)

    def __str__(self) -> str:
        return (
            f"{self.seconds:.2f} s: CPU {self.cpu:.2f} s ({self.cpu / self.cores:.3f} a core), "
            f"busiest server {self.busiest:.2f}, serial chain {self.serial:.2f}, "
            f"sent {self.sent_bytes / 1e6:.1f} MB, {self.most_bytes / 1e6:.1f} by one server"
        )

    def prediction(self, events: int) -> str:
        """The serial chain may grow with the ranks alone, or with the steps too: hence a range."""
        scale = HOUR_EVENTS / events
        shared = (self.cpu - self.serial + self.sent_bytes * BYTE_SECONDS) * scale / MACHINES
        low, high = (self.idle + shared + self.serial * growth for growth in (1, scale))
        return f"predicted for the hour on {MACHINES} machines: {low:.1f} to {high:.1f} s"


def table(made: Recording, start: float, end: float) -> str:
    """A row for each phase, with times from `start`."""
    long_enough = [
        it
        for it in phases(made, start, end)
        if not it.name.startswith(ASIDES)
        and it.done_by(1) - it.start >= max(LEAST_SHARE * (end - start), 2 * made.period)
    ]
    by_call: Counter[str] = Counter()
    for record in made.records:
        for it, share in record.between(start, end):
            by_call.update({name: round(n * share) for name, n in it.call_bytes.items()})
    heaviest = ", ".join(f"{name} {n / 1e6:.1f}" for name, n in by_call.most_common(5))
    rows = [it.row(start) for it in sorted(long_enough, key=lambda it: it.start)]
    return "\n".join([HEADER, *rows, f"MB by call: {heaviest}"])
