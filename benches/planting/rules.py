"""Holds the answers about a planted fault against its ranks, steps and cost.

A recording has faults of its own, so each figure is what the planted one added to it.

named         Findings at its time, on its ranks and no others, gain a tenth of its cost
priced        One of those, or all, are within 25% of it, plus what was found on those ranks before
held          It is priced, or it is named and the range of one of those, or of all, holds its cost
shown by why  None of five steps that it lengthened is healthy
in lost_ns    That grows by the cost, to within 25%
explained     Under 25% of it goes to unexplained_ns
agreed        The first origin of `stalls` is in a finding
true          The checker rejects no claim
"""

from __future__ import annotations

from planting.faults import LEAST_COST, Planted
from planting.product import Home, Json, Recording

CHECKS = ["named", "priced", "held", "shown by why", "in lost_ns", "explained", "agreed", "true"]
WITHIN = 0.25
# Findings that gain a smaller share of the cost are the recording's own noise, stirred.
NAMED = 0.1
ASKED_STEPS = 5


def ms(ns: float) -> str:
    return f"{ns / 1e6:.1f} ms"


def is_like(one: Json, other: Json) -> bool:
    """Whether two traces' findings may be the same one."""
    firsts, lasts = ([one[key], other[key]] for key in ("first_step", "last_step"))
    meet = firsts[0] == firsts[1] if None in firsts + lasts else max(firsts) <= min(lasts)
    return meet and all(one[key] == other[key] for key in ("kind", "ranks", "region_path"))


def is_about(fault: Planted, finding: Json) -> bool:
    """Whether it names the fault's ranks and no other, or the network, at the fault's time."""
    first, last = finding["first_step"], finding["last_step"]
    has_steps = first is not None and last is not None and not finding["group"]
    if has_steps and (last < fault.steps[0] or fault.steps[-1] < first):
        return False
    if fault.kind.endswith("all ranks"):
        return bool(finding["kind"] == "slowdown")
    if fault.ranks:
        return bool(finding["ranks"]) and set(finding["ranks"]) <= fault.ranks
    # All that calls take is always listed, and grows with any slower network.
    is_throughout = fault.kind == "slower network throughout"
    return finding["kind"] == "communication" and (has_steps or is_throughout)


def score_findings(clean: Recording, fault: Planted, diagnosis: Json) -> dict[str, str]:
    before = list(clean.diagnosis["findings"])
    found = [own for own in diagnosis["findings"] if is_about(fault, own)]
    gains = [own["gain_ns"] for own in found]
    # Each finding of the recording is taken off the like one whose gain is nearest.
    for old in list(before):
        alike = [place for place, own in enumerate(found) if is_like(own, old)]
        if alike:
            nearest = min(alike, key=lambda place: abs(gains[place] - old["gain_ns"]))
            gains[nearest] = max(0, gains[nearest] - old["gain_ns"])
            before.remove(old)

    def is_its(old: Json) -> bool:
        return not fault.kind.endswith("all ranks") and bool(fault.ranks & set(old["ranks"]))

    # The finding may have taken in what the same ranks lost anyway.
    own_ns = sum(own["gain_ns"] for own in before if is_its(own) or is_about(fault, own))
    least_ns, most_ns = (1 - WITHIN) * fault.cost_ns, (1 + WITHIN) * fault.cost_ns + own_ns
    # Gains need not add up, so one finding may hold it all, or several a part each.
    is_priced = any(least_ns <= ns <= most_ns for ns in (sum(gains), max(gains, default=0)))
    said = f"its findings gain {ms(sum(gains))}"
    ranges = [own["gain_range_ns"] or [own["gain_ns"]] * 2 for own in found]
    ranges.append([sum(ends[at] for ends in ranges) for at in (0, 1)])
    is_named = sum(gains) >= NAMED * fault.cost_ns
    is_in_range = any(least <= fault.cost_ns <= most for least, most in ranges)
    is_held = is_priced or (is_named and is_in_range)
    ends = ", ".join(f"{ms(least)} to {ms(most)}" for least, most in ranges)
    return {
        "named": "" if is_named else said,
        "priced": "" if is_priced else said,
        "held": "" if is_held else f"their ranges, and the sum of those, are {ends}",
    }


def hit_steps(home: Home, clean: Recording, fault: Planted) -> list[tuple[int, int]]:
    """Some of the fault's steps that it lengthened by 2%, and by half of their mean loss."""
    step_ns = home.step_lengths("planted")
    losses = sorted((step_ns[step] - clean.step_ns[step], step) for step in fault.steps)
    mean_ns = sum(loss_ns for loss_ns, _ in losses) / len(losses)
    hit = [own for own in losses if own[0] > max(LEAST_COST * step_ns[own[1]], mean_ns / 2)]
    places = {(len(hit) - 1) * part // (ASKED_STEPS - 1) for part in range(ASKED_STEPS)}
    return [hit[place] for place in sorted(places) if hit]


def score_steps(home: Home, clean: Recording, fault: Planted) -> str:
    return "; ".join(
        f"step {step} is healthy, and grew by {ms(loss_ns)} from {ms(clean.step_ns[step])}"
        for loss_ns, step in hit_steps(home, clean, fault)
        if home.ask("why", "planted", "--step", step)["verdict"] == "healthy"
    )


def score_lost(before: Json, fault: Planted, after: Json) -> dict[str, str]:
    lost_ns, unexplained_ns = (after[key] - before[key] for key in ("lost_ns", "unexplained_ns"))
    is_lost = abs(lost_ns - fault.cost_ns) <= WITHIN * fault.cost_ns
    shared = (own for own in after["findings"] if own["kind"] == "bottleneck" and own["evidence"])
    left_ns = after["lost_ns"] - after["gain_ns"] - sum(own.get("kept_ns") or 0 for own in shared)
    is_balanced = after["unexplained_ns"] == max(0, left_ns)
    is_explained = is_balanced and unexplained_ns < WITHIN * fault.cost_ns
    left = f"unexplained_ns grew by {ms(unexplained_ns)} from {ms(before['unexplained_ns'])}"
    return {
        "in lost_ns": "" if is_lost else f"it grew by {ms(lost_ns)} from {ms(before['lost_ns'])}",
        "explained": "" if is_explained else f"{left}, with gain_ns {ms(after['gain_ns'])}",
    }


def score_agreement(home: Home, diagnosis: Json) -> str:
    """Whether the origin that `stalls` puts first, planted or not, is in a finding."""
    origin = next((own["origin"] for own in home.ask("stalls", "planted")["stalls"]), None)
    if origin is None:
        return ""

    def covers(own: Json) -> bool:
        if own["kind"] in ("tracer", "imbalance"):
            return bool(own["kind"] == origin["kind"])
        first, last = own["first_step"], own["last_step"]
        is_then = None in (first, last, origin["step"]) or first <= origin["step"] <= last
        return is_then and origin["rank"] in own["ranks"]

    if any(map(covers, diagnosis["findings"])):
        return ""
    return (
        f"`stalls` begins with rank {origin['rank']} in step {origin['step']}, which gains "
        f"{ms(origin['gain_ns'])} ({origin['gain_ns'] / diagnosis['total_ns']:.1%})"
    )


def score(home: Home, clean: Recording, fault: Planted, diagnosis: Json) -> dict[str, str]:
    """For each check that applies, what is wrong, or nothing."""
    checks = score_findings(clean, fault, diagnosis)
    checks["agreed"] = score_agreement(home, diagnosis)
    # A network that is always as slow is the job's ordinary communication, which is not lost time.
    if fault.kind != "slower network throughout":
        checks["shown by why"] = score_steps(home, clean, fault)
        checks |= score_lost(clean.diagnosis, fault, diagnosis)
    return checks
