"""A merge that gains 4% is said to lose 42%, where ranks get several messages from one peer.

The table is `unchanged.csv` of `ripplecast-judge show 146000032`.
"""

import lzma
from pathlib import Path

from kit import ask, conclude

TRUE_NS = 84842293

with lzma.open(Path(__file__).with_name("one-peer.csv.xz"), "rt") as table:
    low, high = ask(table, "run", "--merge", "region=halo,every=8")["range"]["total_ns"]
conclude(low <= TRUE_NS <= high, f"a range that holds {TRUE_NS} ns", f"{low} to {high}")
