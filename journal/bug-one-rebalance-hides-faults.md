# One rebalancing hides a later slow rank (open)

**Found by** a tester of [the fix of rebalanced jobs](bug-rebalanced-job-stalls-by-size.md) (a model) that had not written it. 0.3.0 names the rank.

**Shows as** no stall, and an `imbalance` on other ranks, for a rank that is 40% slower for 500 steps and costs 5% of the run. The job's loads
had been 5 to 15 ms in its first third. It shows with early loads of ±38%, and not with ±27%. A stall in one block is still found.

**Cause.** `Survey::norms` takes one size of the loads' movement for the whole run, and `mark_moved` takes every smaller slow-down for
such a movement, also one rank's alone while no peer moves.

**Tried.** Nothing yet. That fix stays, since without it such jobs get thousands of false stalls, and most of their ranks are called slow.
A slow-down could count as moved work only where some peer gets lighter at the same time.

**Expected failure.** `tests/known_issues/answers/one-rebalance-hides-faults.py`.
