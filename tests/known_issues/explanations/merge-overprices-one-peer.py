"""A merge that gains 4% is said to lose 42%, where ranks get several messages from one peer."""

import subprocess
import sys
from pathlib import Path

from kit import conclude

judge = Path(sys.argv[1]).with_name("ripplecast-judge")
command = [judge, "changes", sys.argv[1], "146000032..146000032"]
said = subprocess.run(command, stdout=subprocess.PIPE, text=True).stdout
if "\nmerge: " not in said:
    sys.exit("the judge scored no --merge")
misses = [line for line in said.splitlines() if line.startswith("146000032: --merge")]
conclude(not misses, "a range that holds the true change", misses)
