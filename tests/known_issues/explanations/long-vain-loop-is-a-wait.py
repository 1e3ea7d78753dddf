"""Rank 0 works through 16 ms of tiles of 5 us, and tests for its halo after each.

Rank 1 sends it after 12 ms, and so has slack: halving its work gains nothing.
"""

from kit import HEADER, MS, US, ask, conclude

rows, STEP_NS = [HEADER], 20 * MS
for step in range(6):
    at = step * STEP_NS
    rows.append(f"0,n0,{step},irecv,,{at},{at},1,0,0,8,0\n")
    for tile in range(2401):
        start, done = at + tile * 5 * US, "0" if tile == 2400 else ""
        rows.append(f"0,n0,{step},compute,,{start},{start + 4900},,,,,\n")
        rows.append(f"0,n0,{step},test,,{start + 4900},{start + 5000},,,,,{done}\n")
    rows.append(f"0,n0,{step},compute,,{start + 5000},{at + STEP_NS - US},,,,,\n")
    rows.append(f"0,n0,{step},barrier,,{at + STEP_NS - US},{at + STEP_NS},,,0,0,\n")
for step in range(6):
    at = step * STEP_NS
    rows.append(f"1,n1,{step},compute,,{at},{at + 12 * MS},,,,,\n")
    rows.append(f"1,n1,{step},send,,{at + 12 * MS},{at + 12 * MS + US},0,0,0,8,\n")
    rows.append(f"1,n1,{step},barrier,,{at + 12 * MS + US},{at + STEP_NS},,,0,0,\n")
run = ask(rows, "run", "--slow-compute", "rank=1,by=-50%")
longest_ns = (run["range"] or {"total_ns": [run["total_ns"]]})["total_ns"][-1]
conclude(longest_ns > 0.98 * 6 * STEP_NS, "a range that reaches to no gain", longest_ns)
