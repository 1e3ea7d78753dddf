#!/usr/bin/env python3
"""Times the usual commands on a large trace and a small one, to compare two releases."""

from __future__ import annotations

import tempfile

from cluster import Cluster, arguments, cluster, embedded_once

STALL = "--stall rank=7,step=8,for=300ms"


def each_command(site: Cluster, size: str, folder: str) -> list[str]:
    """Each command once, in the order given, and its seconds."""
    times = []

    def timed(name: str, command: str, home: str | None = None) -> dict[str, object]:
        done = (embedded_once(site.binary, home) if home else site).call(command)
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
    for question in ["steps", "stalls", "waits"]:
        timed(question, f"{question} t")
    timed("upload", f"generate ocean --name sound {size}")
    timed("diff", "diff sound t")
    timed("nodes", "nodes")
    timed("export", f"export t --steps 8..9 --output {folder}/t.csv")
    timed("import", f"import {folder}/t.csv --name u")
    timed("backup", f"backup {folder}/backups --keep 1")
    timed("delete", "delete sound")
    timed("second-backup", f"backup {folder}/backups --keep 1")
    timed("restore", f"cluster init --from {folder}/backups", f"{folder}/restored")
    return times


def main() -> None:
    parser = arguments(__doc__)
    parser.add_argument("--steps", type=int, default=200)
    options = parser.parse_args()
    seed = f"--seed {options.seed}"
    with cluster(options, 8) as site, tempfile.TemporaryDirectory(dir=options.dir) as folder:
        times = each_command(
            site, f"--ranks {options.ranks} --steps {options.steps} {seed}", folder
        )
        print("large:", ", ".join(times), f"and {site.take_peak_mib()} MiB a server")
    with tempfile.TemporaryDirectory(dir=options.dir) as folder:
        site = embedded_once(options.binary, f"{folder}/home")
        print("small:", ", ".join(each_command(site, f"--ranks 256 --steps 50 {seed}", folder)))


if __name__ == "__main__":
    main()
