# `diff` names a cause that did not change (open)

**Found by** [its judge and real recordings](diff.md).

- A task farm gets the wrong cause if steps were found in only one of the two runs.
- Two clean runs can have findings: 1 of 69 random pairs, and LAMMPS on a busy machine, where the runs may really have differed.
- On such noisy runs, a finding's price can have the opposite sign to the figures in its text.

**Expected failure.** `diff::a_task_farm_gets_the_wrong_cause`, in `crates/cli`, for the first. The others have none.
