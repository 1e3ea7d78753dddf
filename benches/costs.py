#!/usr/bin/env python3
"""Times what a user does first, on a large trace and a small one, to compare two releases."""

from __future__ import annotations

import tempfile

from cluster import Cluster, arguments, cluster, embedded_once

STALL = "--stall rank=7,step=8,for=300ms"


def first_steps(site: Cluster, size: str) -> list[str]:
    """Each command once, in the order given, and its seconds."""
    times = []

    def timed(name: str, command: str) -> dict[str, object]:
        done = site.call(command)
        times.append(f"{name} {done.seconds:.3f}")
        return done.reply

    timed("first-answer", f"generate ocean --name t {size} {STALL}")
    halos = timed("halos", "run t --slow-comm only=halo,by=20%")["run"]
    timed("jitter", "run t --jitter share=2%")
    for name in ["first-why", "second-why"]:
        origin = timed(name, "why t --step 8")["origin"]
        if not isinstance(origin, dict) or origin["rank"] != 7:
            raise SystemExit(f"why names {origin}")
    timed("diagnose", "diagnose t")
    timed("why-on-halos", f"why {halos} --step 8")
    return times


def main() -> None:
    parser = arguments(__doc__)
    parser.add_argument("--steps", type=int, default=200)
    options = parser.parse_args()
    seed = f"--seed {options.seed}"
    with cluster(options, 8) as site:
        times = first_steps(site, f"--ranks {options.ranks} --steps {options.steps} {seed}")
        print("large:", ", ".join(times), f"and {site.take_peak_mib()} MiB a server")
    with tempfile.TemporaryDirectory(dir=options.dir) as home:
        site = embedded_once(options.binary, home)
        times = first_steps(site, f"--ranks 256 --steps 50 {seed}")
        table = f"{home}/t.csv"
        times.append(f"export {site.call(f'export t --output {table}').seconds:.3f}")
        times.append(f"import {site.call(f'import {table} --name u').seconds:.3f}")
        print("small:", ", ".join(times))


if __name__ == "__main__":
    main()
