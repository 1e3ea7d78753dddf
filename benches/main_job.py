#!/usr/bin/env python3
"""Times the main job on a local cluster: a what-if, and the first `why` about its run.

Its figure is the sum for four what-ifs, of each one's median. Every answer must name the planted
stall, and be the same in each repeat.
"""

from __future__ import annotations

import hashlib
import json
import random
import time

from activity import recording
from cluster import Cluster, Json, arguments, cluster
from phases import Work, table

RANKS_PER_NODE = 32


def what_ifs(ranks: int) -> list[str]:
    node = 417 % max(ranks // RANKS_PER_NODE, 1)
    return [
        "--slow-comm region=halo,by=20%",
        f"--jitter node={node},share=2%",
        "--jitter share=2%",
        "--jitter share=2%,pattern=periodic",
    ]


def fingerprint(why: Json) -> str:
    text = json.dumps({**why, "run": None}, sort_keys=True)
    return hashlib.sha256(text.encode()).hexdigest()[:8]


def expect_origin(answer: Json, rank: int) -> None:
    if (answer["origin"] or {}).get("rank") != rank:
        raise SystemExit(f"rank {rank} stalled, but: {answer['answer']}")


def time_what_if(site: Cluster, flags: str, stall: tuple[int, int], repeats: int) -> float:
    (rank, step), totals, outcomes = stall, [], set()
    print(flags)
    for _ in range(repeats):
        run = site.call(f"run t {flags} --fresh")
        why = site.call(f"why {run.reply['run']} --step {step}")
        expect_origin(why.reply, rank)
        totals.append(run.seconds + why.seconds)
        outcomes.add(f"digest {run.reply['digest'][:8]}, answer {fingerprint(why.reply)}")
        print(
            f"  run {run.seconds:.3f} s ({run.server_cpu_seconds:.2f} CPU), "
            f"why {why.seconds:.3f} s ({why.server_cpu_seconds:.2f} CPU)",
            flush=True,
        )
    if len(outcomes) != 1:
        raise SystemExit(f"the repeats differ: {outcomes}")
    check = site.call(f"run t {flags} --partitions 32 --protocol ahead --fresh")
    if check.reply["digest"] != run.reply["digest"]:
        raise SystemExit("other partitions gave another digest")
    print(f"  {outcomes.pop()}, {site.take_peak_mib()} MiB a server")
    return sorted(totals)[len(totals) // 2]


def show_work(site: Cluster, flags: str, step: int) -> None:
    """One more try, with the servers recording what they do."""
    with recording(site.environment, every_ms=5) as made:
        began = time.monotonic()
        run = site.call(f"run t {flags} --fresh").reply
        ran = time.monotonic()
        site.call(f"why {run['run']} --step {step}")
        answered = time.monotonic()
    for name, start, end in (("run", began, ran), ("why", ran, answered)):
        work = Work.of(made, start, end)
        print(f"  {name} {work}\n  {work.prediction(run['events'])}\n{table(made, start, end)}")


def main() -> None:
    parser = arguments(__doc__)
    parser.add_argument("--pattern", default="ocean")
    parser.add_argument("--steps", type=int, default=210, help="a billion events of ocean")
    parser.add_argument("--servers", type=int, default=8)
    parser.add_argument("--threads", type=int, help="for each server; default: its share")
    parser.add_argument("--run", action="append", help="the flags of a what-if to time instead")
    parser.add_argument(
        "--phases",
        action="store_true",
        help="with round trips of 2 ms, say where the time goes, and predict 300 machines",
    )
    options = parser.parse_args()
    draw = random.Random(options.seed)
    rank, step = draw.randrange(options.ranks), draw.randrange(1, options.steps)

    with cluster(options, options.servers, options.threads, 1000 * options.phases) as site:
        size = f"--ranks {options.ranks} --steps {options.steps} --seed {options.seed}"
        stall = f"--stall rank={rank},step={step},for=300ms"
        made = site.call(f"generate {options.pattern} --name t {size} {stall}")
        print(f"{options.pattern} {size} {stall}: {made.reply['events']:,} events")
        # This also waits for the recording's loss table.
        first = site.call(f"why t --step {step}")
        expect_origin(first.reply, rank)
        print(f"generate {made.seconds:.1f} s, and the recording's first why {first.seconds:.2f} s")
        each = options.run or what_ifs(options.ranks)
        seconds = sum(time_what_if(site, it, (rank, step), options.repeats) for it in each)
        for flags in each if options.phases else ():
            print(flags)
            show_work(site, flags, step)
        later, stalls = site.call(f"why t --step {step // 2}"), site.call("stalls t")
        expect_origin(stalls.reply["stalls"][0], rank)
        if (later.reply["origin"] or {}).get("rank") == rank:
            raise SystemExit(f"the stall came later: {later.reply['answer']}")
        print(f"a later why {later.seconds:.3f} s, stalls {stalls.seconds:.3f} s")
        print(f"{seconds:.3f} seconds from submit to answer")


if __name__ == "__main__":
    main()
