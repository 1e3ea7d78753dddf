# The steps that are found are not the program's

**Open.**

**Found by** the project's own records. The case of two rounds came up while 0.3.0 was tested, on TraceR's stencil.

**How it shows.** Only in a trace with no marks. GPAW has 59 steps for 8, Gerris 496 for 120, NWChem 27 for 3, and LAMMPS with frequent neighbour lists
201 for 600. Findings change with the count: `lost_ns` moved by 7 to 15%, and NWChem's steps hid a rank that was twice as slow.
In tables, two steps of eight exchanges and a barrier come out as 16, and 600 with a sum in every third as 200.

**Cause.** The calls do not tell stages and a sum from steps and a check, so `crates/graph/src/steps/level.rs` goes by [rules of thumb](../docs/steps.md#how-they-are-found).
A loop must also repeat three times. `restep` and `--step-count` give other steps.

**Tried.** Nothing since [those rules were set](finding-steps.md).

**Expected failures.** `found-steps.every-third.py` and `found-steps.two-rounds.py`, in `tests/known_issues/answers`.
