"""A slowdown of all ranks that is planted in a LAMMPS recording is priced over 25% off."""

import subprocess
import sys
from pathlib import Path

from kit import conclude

NEEDS_REAL_TRACES = True
ROOT = Path(__file__).resolve().parents[3]
trace = ROOT.parent / "shared/traces/lammps-melt-8"
command = [sys.executable, "-B", ROOT / "benches/planted.py", sys.argv[1], "144000009", trace]
said = subprocess.run(command, stdout=subprocess.PIPE, text=True).stdout
if "| All | 1 |" not in said:
    sys.exit(f"no fault was planted in {trace}")
misses = [line.strip() for line in said.splitlines() if "not priced: its findings gain" in line]
conclude(not misses, "a gain within 25% of the planted cost", misses)
