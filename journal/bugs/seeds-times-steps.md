# The leader kept every step of every variant, three times

**Found by** a tester of the runs (a model) that had not written the code.

**How it showed.** 64 seeds of 100,000 steps took 2.8 GiB at `--memory 512MiB`.

**Cause.** Each variant's tally has an entry for each step, and publishing copied them all and then made outlines of all. Only windows were
reserved.

**Fix.** Workers pack all variants but the first, to a few bytes a step, and the leader joins one at a time. It reserves that, tasks reserve
their tallies, and a pass takes fewer variants if they are long. The queue chooses a leader that has the room.

**Test.** `variants_stay_within_memory_or_are_refused_with_figures` in `crates/cli`.

**Cost.** That run now peaks at 249 MiB. Past about 20,000 steps, fewer than eight variants share a reading of the graph. What runs save
between attempts has a new layout.
