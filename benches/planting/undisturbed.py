"""Measures from a clean trace's rows what each rank lost, and holds the findings to that.

It errs towards more: a rank is compared with its quicker peers, and all its excess counts.
"""

from __future__ import annotations

import csv
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path
from statistics import median

from planting.product import Home, Json, Recording
from planting.rules import WITHIN, ms

# A bottleneck's work is ordinary, and the others are no rank's doing.
NO_BLAME = {"bottleneck", "communication", "tracer"}
OFF_CPU = {"stopped", "preempted", "sleeping", "disk_wait", "page_faults"}
# The step of rows before the first and after the last.
OUTSIDE = -1


def lower_quartile(values: Iterable[int]) -> int:
    ordered = sorted(values)
    return ordered[(len(ordered) - 1) // 4]


@dataclass
class Times:
    # By region, step and rank.
    compute: dict[str, dict[int, Counter[int]]] = field(
        default_factory=lambda: defaultdict(lambda: defaultdict(Counter))
    )
    # By step and rank.
    calls: dict[int, Counter[int]] = field(default_factory=lambda: defaultdict(Counter))
    off_cpu: dict[int, Counter[int]] = field(default_factory=lambda: defaultdict(Counter))

    def read(self, table: Path) -> None:
        ends: dict[int, int] = {}
        with table.open(newline="") as file:
            rows = csv.reader(file)
            next(rows)
            for rank_text, _, step_text, op, region, start, end, *_, request in rows:
                rank, step = int(rank_text), int(step_text or OUTSIDE)
                start_ns, end_ns = int(start), int(end)
                compute_ns = start_ns - ends.get(rank, start_ns)
                ends[rank] = end_ns
                if op == "compute":
                    compute_ns += end_ns - start_ns
                elif op in OFF_CPU:
                    self.off_cpu[step][rank] += int(request.partition("bytes=")[2].split(":")[0])
                else:
                    self.calls[step][rank] += end_ns - start_ns
                if compute_ns:
                    self.compute[region][step][rank] += compute_ns

    def compute_loss_ns(self, rank: int, steps: set[int]) -> float:
        """Its time beyond its peers', or beyond its own usual share of theirs if that is less."""
        loss_ns = 0.0
        for region in self.compute.values():
            own = {step: ranks[rank] for step, ranks in region.items() if rank in ranks}
            if not steps & own.keys():
                continue
            peers = {step: lower_quartile(region[step].values()) for step in own}
            share = min(1.0, median(own[step] / max(1, peers[step]) for step in own))
            usual_ns = median(own.values())
            for step in steps & own.keys():
                has_peers = len(region[step]) > 2
                expected_ns = share * peers[step] if has_peers else min(usual_ns, peers[step])
                loss_ns += max(0, own[step] - expected_ns)
        return loss_ns


def loss_ns(home: Home, times: Times, finding: Json) -> float:
    """What the finding's ranks lost in its steps: in compute, off the processor, and in calls."""
    first, last = finding["first_step"], finding["last_step"]
    if first is None or last is None:
        steps, waits = set(times.calls), home.ask("waits", "clean")
    else:
        span = ["--steps", f"{first}..{last}", "--group", finding["group"] or 0]
        steps, waits = set(range(first, last + 1)), home.ask("waits", "clean", *span)
    # Time in calls that no late partner explains.
    busy = {
        row["rank"]: sum(times.calls[step][row["rank"]] for step in steps) - row["waiting_ns"]
        for row in waits["ranks"]
    }
    usual_ns = lower_quartile(busy.values())
    return sum(
        times.compute_loss_ns(rank, steps)
        + max(busy.get(rank, 0) - usual_ns, sum(times.off_cpu[step][rank] for step in steps))
        for rank in finding["ranks"]
    )


def overblamed(home: Home, clean: Recording, table: Path) -> list[str]:
    findings = clean.diagnosis["findings"]
    blaming = [own for own in findings if own["ranks"] and own["kind"] not in NO_BLAME]
    if not blaming:
        return []
    home.ask("export", "clean", "--output", table)
    times = Times()
    times.read(table)
    table.unlink()
    return [
        f"{own['text']}: said to gain {ms(own['gain_ns'])}, and its ranks lost {ms(lost_ns)}"
        for own in blaming
        if own["gain_ns"] > (1 + WITHIN) * (lost_ns := loss_ns(home, times, own))
    ]
