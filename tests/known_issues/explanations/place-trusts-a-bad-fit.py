"""A placement that changes nothing is said to make the job ten times as long."""

import subprocess
import sys
from pathlib import Path

from kit import conclude

judge = Path(sys.argv[1]).with_name("ripplecast-judge")
command = [judge, "changes", sys.argv[1], "146000428..146000428"]
said = subprocess.run(command, stdout=subprocess.PIPE, text=True).stdout
if "\nplace: " not in said:
    sys.exit("the judge scored no --place")
misses = [line for line in said.splitlines() if line.startswith("146000428: --place")]
conclude(not misses, "a range that holds the true change", misses)
