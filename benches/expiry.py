#!/usr/bin/env python3
"""How fast expiry frees the disks, beside the 4.3 MB a second that a busy centre gives each server.

All traces are due at once, as they are once a day. Their summaries are made first, since a cluster
makes those soon after each build.

    expiry.py --traces 30 --ranks 1024 --steps 100
"""

import tempfile
import time
from pathlib import Path

from cluster import arguments, cluster_in

CENTRE_BYTES_PER_S = 370e9 / 86400


def stored_bytes(folder: str, part: str) -> int:
    total = 0
    for file in Path(folder).glob(f"server-*/store/{part}/**/*"):
        try:
            total += file.stat().st_size
        except FileNotFoundError:
            continue
    return total


def main() -> None:
    parser = arguments(__doc__)
    parser.set_defaults(ranks=1024)
    parser.add_argument("--traces", type=int, default=30)
    parser.add_argument("--steps", type=int, default=100)
    parser.add_argument("--servers", type=int, default=3)
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(dir=options.dir) as folder,
        cluster_in(folder, options.binary, options.servers, threads=1) as site,
    ):
        job = f"ocean --ranks {options.ranks} --steps {options.steps}"
        names = [f"t{trace}" for trace in range(options.traces)]
        events = sum(
            site.call(f"generate {job} --name {name} --seed {options.seed + at}").reply["events"]
            for at, name in enumerate(names)
        )
        site.call("nodes")
        packs, tiles = (stored_bytes(folder, part) for part in ("packs", "cache"))
        print(f"Bytes an event in all: {packs / events:.1f} stored, {tiles / events:.1f} of tiles")
        began, cpu_before = time.monotonic(), site.cpu_seconds()
        site.call("retention --events 1s")
        while any(it["state"] != "expired" for it in site.call("traces").reply["traces"]):
            time.sleep(0.2)
        expired_s = time.monotonic() - began
        while (left := stored_bytes(folder, "packs")) > packs / 10:
            time.sleep(0.2)
        seconds, cpu_s = time.monotonic() - began, site.cpu_seconds() - cpu_before
        rate = (packs - left) / options.servers / seconds
        print(f"{options.traces} traces expired in {expired_s:.1f} s")
        print(
            f"{(packs - left) / 1e6:.0f} MB were free after {seconds:.1f} s and {cpu_s:.2f} CPU s: "
            f"{rate / 1e6:.0f} MB a second on each server, "
            f"{rate / CENTRE_BYTES_PER_S:.1f} times a centre's"
        )


if __name__ == "__main__":
    main()
