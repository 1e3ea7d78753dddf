"""Says from the servers' records what a steady load costs the leader and the others."""

from __future__ import annotations

from collections import Counter
from dataclasses import dataclass

from activity import Record, Recording
from phases import BYTE_SECONDS, MACHINES

VOTERS = 5
# The leader makes these calls, and others answer them.
LEADERS_CALLS = ("raft.", "control.probe")
PEAK_S = 10


@dataclass
class Rates:
    """Of one server, for each second."""

    name: str
    cores: float
    sent_bytes: float
    answered: Counter[str]

    @classmethod
    def of(cls, record: Record, start: float, end: float) -> Rates:
        seconds, answered = end - start, Counter[str]()
        for it, share in record.between(start, end):
            answered.update({name: count * share / seconds for name, count in it.answered.items()})
        cores, sent = record.cpu(start, end) / seconds, record.sent_bytes(start, end) / seconds
        return cls(record.name, cores, sent, answered)

    @property
    def cores_with_network(self) -> float:
        return self.cores + self.sent_bytes * BYTE_SECONDS

    def __str__(self) -> str:
        most = ", ".join(f"{name} {count:.0f}" for name, count in self.answered.most_common(4))
        return (
            f"{self.cores:.1%} of a core, sends {self.sent_bytes / 1e3:.0f} kB/s, "
            f"answers {self.answered.total():.0f} calls/s ({most})"
        )


def report(made: Recording, start: float, end: float, is_local: bool) -> None:
    """Times are of `time.monotonic`. A local cluster's bytes cost next to nothing."""
    servers = {record.name: Rates.of(record, start, end) for record in made.records}
    leading = max(made.records, key=lambda it: servers[it.name].answered["control.ask"])
    leader = servers.pop(leading.name)
    others = sorted(servers.values(), key=lambda it: it.cores)
    calls = sum((it.answered for it in others), Counter[str]())
    own_calls = sum(count for name, count in calls.items() if name.startswith(LEADERS_CALLS))
    moments = range(int(leading.slices[0].start), int(leading.slices[-1].end))
    peak = max(leading.cpu(at, at + PEAK_S) for at in moments) / PEAK_S
    print(f"Over {end - start:.0f} s in which all jobs ran, on {len(made.records)} servers:")
    print(f"  The leader: {leader}, makes {own_calls:.0f} calls/s")
    print(f"  Its busiest {PEAK_S} s of the whole run: {peak:.1%} of a core")
    if not others:
        return
    print(f"  The busiest other: {others[-1]}")
    print(f"  The median: {others[len(others) // 2]}")
    most = ", ".join(f"{name} {count:.0f}" for name, count in calls.most_common(10))
    print(f"  All others: {sum(it.cores for it in others):.2f} cores; calls/s: {most}")
    if is_local:
        mean = sum(it.cores_with_network for it in others) / (MACHINES - VOTERS)
        print(
            f"Prediction for this load on {MACHINES} one-core machines, at "
            f"{BYTE_SECONDS * 1e9:.0f} ns a byte: the mean worker {mean:.1%} busy, and the leader "
            f"{leader.cores_with_network:.1%}, which grows with the number of relays"
        )
