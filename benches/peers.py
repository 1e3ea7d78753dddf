#!/usr/bin/env python3
"""Times LogGOPSim or SimGrid and Ripplecast in turn on one `ocean` trace, by CPU time on one core.

Each gets the trace in its own format beforehand, untimed. Only Ripplecast also applies jitter.
"""

from __future__ import annotations

import csv
import statistics
import subprocess
import tempfile
from pathlib import Path

from cluster import CORES, Cluster, arguments, children_cpu_seconds, embedded
from measure import JITTER, Trace

SCENARIOS = [JITTER, f"{JITTER} --protocol ordered", f"{JITTER} --costs model"]
RANKS_PER_NODE = 32
# Hosts do one operation a nanosecond, so that a compute block's length is its work.
PLATFORM = """<?xml version='1.0'?>
<!DOCTYPE platform SYSTEM "https://simgrid.org/simgrid.dtd">
<platform version="4.1">
  <cluster id="c" prefix="n" suffix="" radical="0-{last}" speed="1Gf" core="{cores}"
           bw="10GBps" lat="750ns" loopback_bw="20GBps" loopback_lat="400ns"/>
</platform>
"""


def prepare_loggopsim(site: Cluster, trace: Trace, folder: Path, binary: Path) -> list[str]:
    goal, schedule = folder / "trace.goal", folder / "trace.bin"
    site.call(f"export {trace.name} --format goal --output {goal}")
    subprocess.run([binary.with_name("txt2bin"), "-i", goal, "-o", schedule], check=True)
    goal.unlink()
    return [str(binary), "--batchmode", "--filename", str(schedule)]


def simgrid_action(row: dict[str, str]) -> str:
    """One event of `ocean`, whose waits are for all open requests, as a replay action."""
    op = row["op"]
    if op == "compute":
        return f"compute {int(row['end_ns']) - int(row['start_ns'])}"
    if op in ("isend", "irecv"):
        return f"{op} {row['peer']} {row['tag']} {row['bytes']}"
    return {"wait": "waitall", "allreduce": f"allreduce {row['bytes']} 0"}[op]


def prepare_simgrid(site: Cluster, trace: Trace, folder: Path, smpirun: Path) -> list[str]:
    table = folder / "trace.csv"
    site.call(f"export {trace.name} --format csv --output {table}")
    actions: list[list[str]] = [[] for _ in range(trace.ranks)]
    with table.open() as rows:
        for row in csv.DictReader(rows):
            actions[int(row["rank"])].append(simgrid_action(row))
    files = [folder / f"rank-{rank}" for rank in range(trace.ranks)]
    for rank, file in enumerate(files):
        lines = ["init", *actions[rank], "finalize"]
        file.write_text("".join(f"{rank} {line}\n" for line in lines))
    nodes = [rank // RANKS_PER_NODE for rank in range(trace.ranks)]
    inputs = {
        "replay": "".join(f"{file}\n" for file in files),
        "hostfile": "".join(f"n{node}\n" for node in nodes),
        "platform": PLATFORM.format(last=nodes[-1], cores=RANKS_PER_NODE),
    }
    # SimGrid's default allreduce is linear, which would make it slower than it need be.
    command = [str(smpirun), "-np", str(trace.ranks), "--cfg=smpi/allreduce:rdb"]
    for flag, text in inputs.items():
        path = folder / f"{flag}{'.xml' * (flag == 'platform')}"
        path.write_text(text)
        command += [f"-{flag}", str(path)]
    return command


def main() -> None:
    parser = arguments(__doc__)
    peer = parser.add_mutually_exclusive_group(required=True)
    peer.add_argument("--loggopsim", type=Path, help="its binary, with txt2bin beside it")
    peer.add_argument("--smpirun", type=Path, help="SimGrid's; try --ranks 1024")
    parser.add_argument("--steps", type=int, default=4)
    options = parser.parse_args()
    trace = Trace("ocean", options.ranks, options.steps, options.seed)

    with tempfile.TemporaryDirectory(dir=options.dir) as name:
        folder, home = Path(name), f"{name}/home"
        with embedded(options.binary, home) as site:
            events = site.call(trace.command()).reply["events"]
            print(f"{trace.command()}: {events:,} events")
            if options.loggopsim:
                command = prepare_loggopsim(site, trace, folder, options.loggopsim.resolve())
            else:
                command = prepare_simgrid(site, trace, folder, options.smpirun)
        command = ["taskset", "--cpu-list", str(CORES[-1]), *command]
        seconds: dict[str, list[float]] = {who: [] for who in ["peer", *SCENARIOS]}
        with embedded(options.binary, home, CORES[-1]) as site:
            for _ in range(options.repeats):
                before = children_cpu_seconds()
                done = subprocess.run(command, cwd=folder, capture_output=True, text=True)
                seconds["peer"].append(children_cpu_seconds() - before)
                said = (done.stderr + done.stdout).strip().splitlines()
                if done.returncode != 0:
                    raise SystemExit("\n".join(["the peer failed:", *said[-10:]]))
                for scenario in SCENARIOS:
                    run = site.call(f"run {trace.name} {scenario} --fresh")
                    seconds[scenario].append(run.server_cpu_seconds + run.client_cpu_seconds)
            recorded_ns = site.call(f"traces {trace.name}").reply["total_ns"]
    print(f"the trace lasts {recorded_ns:,} ns; the peer says: {' | '.join(said[-2:])}")
    for who, times in seconds.items():
        middle = statistics.median(times)
        print(
            f"{who}: {' '.join(f'{time:.3f}' for time in times)} CPU s, "
            f"{events / middle / 1e6:.3f} M events/s, "
            f"{statistics.median(seconds['peer']) / middle:.1f} times the peer"
        )


if __name__ == "__main__":
    main()
