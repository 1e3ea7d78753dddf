"""GROMACS, recorded with its ranks dealt to four machines in turn, is predicted in blocks.

The table has steps 41 to 70 of a recording on 12 ranks. The same job was then run in blocks.
"""

import lzma
from pathlib import Path

from kit import ask, conclude

REAL_MS = 26.8
with lzma.open(Path(__file__).with_name("gromacs-cyclic.csv.xz"), "rt") as table:
    said_ms = ask(table, "run", "--place", "order=block")["step_times"]["mean_ns"] / 1e6
is_near = abs(said_ms - REAL_MS) <= REAL_MS / 4
conclude(is_near, f"a mean step within 25% of the real {REAL_MS} ms", f"{said_ms:.1f} ms")
