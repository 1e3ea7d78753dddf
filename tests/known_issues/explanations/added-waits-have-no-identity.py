"""Beside `--drop`, an overlap's `share` moves a step's last work into the next step.

Without the drop, all work stays in its step.
"""

import csv

from kit import FOLDER, MS, US, Job, answer, ask, conclude, packed


def program(rank):
    for _ in rank.steps(10):
        rank.compute("dynamics", 5 * MS)
        yield from rank.collective("barrier", "timer", 6 * US, 0)
        yield from rank.halo(rank.ring(), 8)
        rank.compute("physics", 10 * MS)


def first_steps_work_ns(*flags):
    run = ask(Job(4, program, packed(1)).rows, "run", "--overlap", "region=halo,share=10%", *flags)
    path = f"{FOLDER.name}/{len(flags)}.csv"
    answer("export", run["run"], "--output", path)
    with open(path) as file:
        rows = [it for it in csv.DictReader(file) if (it["rank"], it["step"]) == ("0", "1")]
    return sum(int(it["end_ns"]) - int(it["start_ns"]) for it in rows if it["op"] == "compute")


right, got = first_steps_work_ns(), first_steps_work_ns("--drop", "region=timer")
conclude(abs(got - right) < MS, f"{right / MS:.0f} ms of work in step 1", f"{got / MS:.0f} ms")
