"""A placement changes nothing, and its range does not hold that.

The table is `unchanged.csv` of `ripplecast-judge show 146000428`.
"""

import lzma
from pathlib import Path

from kit import ask, conclude

TRUE_NS = 22878733
HOSTS = (
    "15,25,17,20,5,2,1,23,19,3,4,19,6,12,13,0,4,9,16,1,7,13,5,15,16,14,24,1"
    "1,22,8,24,23,18,12,21,2,10,9,6,17,21,22,18,20,10,3,7,11,8,0,14"
)
with lzma.open(Path(__file__).with_name("mixed-wait.csv.xz"), "rt") as table:
    low, high = ask(table, "run", "--place", f"hosts={HOSTS}")["range"]["total_ns"]
conclude(low <= TRUE_NS <= high, f"a range that holds {TRUE_NS} ns", f"{low} to {high}")
