"""Steps 1 to 4 are cut from a table by hand, and a message from step 0 is taken for a wrong clock.

Rank 1 receives in each step what rank 0 sent in the step before. The control cuts steps 2 to 5.
"""

import csv

import kit


def check():
    rows = []
    for step in range(2, 6) if kit.CONTROL else range(1, 5):
        now = step * 1_000_000
        rows += [
            [0, step, "compute", "work", now, now + 100_000],
            [0, step, "send", "halo", now + 100_000, now + 101_000, 1, 7, 8],
            [0, step, "compute", "work", now + 101_000, now + 1_000_000],
            [1, step, "recv", "halo", now, now + 2000, 0, 7, 8],
            [1, step, "compute", "work", now + 2000, now + 1_000_000],
        ]
    kit.cli(f"import {kit.table('cut.csv', rows)} --name t --partial").must()
    kit.cli("export t --output back.csv").must()
    with open("back.csv") as file:
        back = [(int(it["rank"]), int(it["end_ns"])) for it in csv.DictReader(file)]
    moved = set(back) - {(row[0], row[5]) for row in rows}
    return not moved, "the table's own times", f"{len(moved)} of {len(back)} rows moved"


kit.main(check)
