"""Draws a seed's fault, and enlarges it until it costs a drawn share of the run.

Only predictions decide a fault's size. Nothing is asked of `diagnose` or `why` here.
"""

from __future__ import annotations

import random
from collections.abc import Sequence
from dataclasses import dataclass

from planting.product import Home, Recording

WHEN = ["one-off", "recurring", "for a stretch", "lasting"]
WHERE = ["a rank", "a node", "many ranks"]
KINDS = [f"{when} on {where}" for when in WHEN for where in WHERE]
# All ranks that are always as slow are the job's usual pace, so a lasting fault begins later.
KINDS += [f"{when} on all ranks" for when in ("one-off", "for a stretch", "from some step")]
KINDS += ["shared core", "slow server", "slower network", "slower network throughout"]
# The cost that is aimed at lies between these shares of the run, evenly by its logarithm.
LEAST_COST, MOST_COST = 0.02, 0.3
MOST_RANKS = 0.45
# A trace cannot tell ranks that are always slow from ranks with more work, unless they compute
# this many times as long as any other.
STANDS_OUT = 1.15
GROWTH = 1.4
DRAWS = 6


@dataclass(frozen=True)
class Fault:
    """A scenario flag whose settings hold `{}` for the size, from `least` up to `most`."""

    flag: str
    settings: str
    least: float
    most: float
    # Empty for the network.
    ranks: list[int]
    # The steps of the main group that it acts in.
    steps: Sequence[int]
    must_stand_out: bool = False


@dataclass(frozen=True)
class Planted:
    kind: str
    flags: list[str]
    ranks: set[int]
    steps: Sequence[int]
    run: str
    cost_ns: int
    total_ns: int


def listed(numbers: Sequence[int]) -> str:
    if len(numbers) > 1 and numbers[-1] - numbers[0] == len(numbers) - 1:
        return f"{numbers[0]}..{numbers[-1]}"
    return ",".join(map(str, numbers))


def fits(clean: Recording, kind: str) -> bool:
    most = MOST_RANKS * len(clean.ranks)
    if kind.endswith("a node"):
        return any(len(node) <= most for node in clean.nodes)
    if kind.endswith("many ranks"):
        return most >= 2
    if kind == "slower network throughout":
        return len(clean.nodes) > 1
    return kind != "slow server" or bool(clean.servers)


def draw_ranks(draw: random.Random, clean: Recording, where: str) -> list[int]:
    most = int(MOST_RANKS * len(clean.ranks))
    if where == "all ranks":
        return clean.ranks
    if where == "a rank":
        return [draw.choice(clean.ranks)]
    nodes = [node for node in clean.nodes if len(node) <= most]
    if where == "a node":
        return draw.choice(nodes)
    count = draw.randint(2, most)
    if len(nodes) < 2 or draw.random() < 0.3:
        return sorted(draw.sample(clean.ranks, count))
    ranks: list[int] = []
    for node in draw.sample(nodes, len(nodes)):
        if not ranks or len(ranks) + len(node) <= count:
            ranks += node
    return sorted(ranks)


def draw_steps(draw: random.Random, steps: list[int], when: str) -> Sequence[int]:
    """Only a lasting fault acts in the first step, which may hold start-up."""
    later = steps[1:]
    if when == "one-off":
        return [draw.choice(later)]
    if when == "recurring":
        count = draw.randint(3, max(3, min(60, len(later) // 3)))
        if draw.random() < 0.5:
            return sorted(draw.sample(later, count))
        period = len(later) // count
        return later[draw.randrange(period) :: period]
    if when == "for a stretch":
        length = max(3, round(len(steps) * draw.uniform(0.05, 0.4)))
        return later[draw.randint(0, len(later) - length) :][:length]
    if when == "from some step" or draw.random() < 1 / 3:
        return steps[round(len(steps) * draw.uniform(0.25, 0.75)) :]
    return steps


def draw_fault(draw: random.Random, clean: Recording, kind: str) -> Fault:
    every, total_ns = list(clean.step_ns), clean.diagnosis["total_ns"]
    if kind == "slower network throughout":
        return Fault("--network", "latency=+{}ns", 200, 1e8, [], every)
    if kind == "slower network":
        steps = draw_steps(draw, every, draw.choice(["for a stretch", "from some step"]))
        # Other groups pass the same step numbers at other times.
        group = f"rank={listed(clean.ranks)}," if clean.servers else ""
        return Fault("--slow-comm", f"{group}step={listed(steps)},by={{}}%", 30, 1e5, [], steps)
    if kind == "slow server":
        ranks = draw.choice([clean.servers, [draw.choice(clean.servers)]])
        return Fault("--slow-compute", f"rank={listed(ranks)},by={{}}%", 20, 1e4, ranks, every)
    is_core = kind == "shared core"
    when, where = (draw.choice(WHEN[2:]), "a rank") if is_core else kind.split(" on ")
    ranks, steps = draw_ranks(draw, clean, where), draw_steps(draw, every, when)
    place, is_always = f"rank={listed(ranks)},step={listed(steps)}", len(steps) == len(every)
    if is_core:
        settings = f"{place},detour={draw.choice([1, 3, 4, 10])}ms,share={{}}%"
        return Fault("--jitter", settings, draw.uniform(20, 60), 90, ranks, steps, is_always)
    if when not in WHEN[:2]:
        least = draw.uniform(4, 4 * GROWTH)
        return Fault("--slow-compute", place + ",by={}%", least, 2000, ranks, steps, is_always)
    if clean.regions and draw.random() < 0.5:
        place += f",only={draw.choice(clean.regions)}"
    least = total_ns / len(steps) * LEAST_COST * draw.uniform(1, GROWTH)
    return Fault("--delay", place + ",for={}ns", least, 50 * least, ranks, steps)


def stands_out(home: Home, run: str, fault: Fault) -> bool:
    ranks = home.ask("waits", run, "--steps", listed(fault.steps))["ranks"]
    own, others = (
        max(row["compute_ns"] for row in ranks if (row["rank"] in fault.ranks) == is_own)
        for is_own in (True, False)
    )
    return bool(own >= STANDS_OUT * others)


def enlarge(home: Home, kind: str, fault: Fault, aim: float) -> Planted | None:
    """The least size that costs that share of the run, or else the largest, if that counts."""
    size = fault.least
    while True:
        before, _, after = fault.settings.rpartition("{}")
        flags = [fault.flag, f"{before}{round(size)}{after}"]
        run, is_largest = home.ask("run", "clean", *flags), size >= fault.most
        cost_ns, total_ns = run["against_recording"]["total"]["change_ns"], run["total_ns"]
        is_enough = cost_ns > (LEAST_COST if is_largest else aim) * total_ns
        if is_enough and (not fault.must_stand_out or stands_out(home, run["run"], fault)):
            ranks = set(fault.ranks)
            return Planted(kind, flags, ranks, fault.steps, run["run"], cost_ns, total_ns)
        if is_largest:
            return None
        is_far = cost_ns < aim * total_ns / 8
        size = min(fault.most, size * (GROWTH**2 if is_far else GROWTH))


def plant(home: Home, clean: Recording, seed: int, kinds: list[str]) -> Planted | None:
    """Seeds in a row take the kinds that fit the trace in turn."""
    kinds = [kind for kind in kinds if fits(clean, kind)]
    if not kinds or len(clean.step_ns) < 4:
        return None
    kind, draw = kinds[seed % len(kinds)], random.Random(f"{clean.name} {seed}")
    for _ in range(DRAWS):
        aim = LEAST_COST * (MOST_COST / LEAST_COST) ** draw.random()
        if planted := enlarge(home, kind, draw_fault(draw, clean, kind), aim):
            return planted
    return None
