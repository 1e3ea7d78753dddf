"""Times questions from cold: each is the first that a new server gets."""

from __future__ import annotations

import random
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

from cluster import Json, embedded, embedded_once
from measure import get


def draw_questions(draw: random.Random, run: str, steps: list[Json], trace: Json) -> dict[str, str]:
    """One of each kind, as a command or as a path. Ranges have lengths of every magnitude."""
    numbers, nodes, step = [it["step"] for it in steps], trace["nodes"], draw.choice(steps)
    ranks = ",".join(str(draw.randrange(trace["ranks"])) for _ in range(16))
    span = f"from_ns={step['start_ns']}&to_ns={step['start_ns'] + step['duration_ns']}"

    def some(items: list[int]) -> str:
        count = round(len(items) ** draw.random())
        first = draw.randrange(len(items) - count + 1)
        return f"{items[first]}..{items[first + count - 1]}"

    def heat() -> str:
        zoom = f"&nodes={some(list(range(nodes)))}" * draw.randrange(2)
        return f"/runs/{run}/heat-map?steps={some(numbers)}{zoom}"

    return {
        "why": f"why {run} --step {step['step']}",
        "stalls": f"stalls {run}",
        "waits": f"waits {run}",
        "waits A..B": f"waits {run} --steps {some(numbers)}",
        "node heat": heat(),
        "rank heat": f"{heat()}&by_rank=true",
        "top waits": f"/runs/{run}/top-waits?steps={some(numbers)}",
        "step chart": f"/runs/{run}/step-chart",
        "timelines": f"/runs/{run}/timelines?ranks={ranks}&{span}",
    }


def time_questions(
    binary: Path, home: str, runs: list[str], rounds: int, seed: int
) -> Iterator[tuple[str, list[float]]]:
    """Each kind's seconds, ascending, over `runs` in turn. The first of those is a trace's name.

    A command's time includes its embedded server's start. The pages' requests go through HTTP.
    """
    with embedded(binary, home) as site:
        steps = site.call(f"steps {runs[0]}").reply["steps"]
        trace = get(site, f"traces/{runs[0]}")
    draw, seconds = random.Random(seed), defaultdict(list)
    for number in range(rounds):
        for kind, asked in draw_questions(draw, runs[number % len(runs)], steps, trace).items():
            if asked.startswith("/"):
                with embedded(binary, home) as site:
                    before = time.perf_counter()
                    reply = get(site, asked[1:])
                    seconds[kind].append(time.perf_counter() - before)
            else:
                call = embedded_once(binary, home).call(asked)
                reply = call.reply
                seconds[kind].append(call.seconds)
            total, rows = reply.get("total", {}), reply.get("rows", [])
            is_right = total.get("waiting_ns") == total.get("caused_ns")
            is_right &= all(ns >= 0 for row in rows for ns in row["waiting_ns"])
            if not is_right:
                raise SystemExit(f"`{asked}` does not add up")
            if seconds[kind][-1] >= 1:
                print(f"  {seconds[kind][-1]:.2f} s: {asked}", flush=True)
    for kind, own in seconds.items():
        yield kind, sorted(own)
    yield "any question", sorted(it for own in seconds.values() for it in own)
