# A light rank that is slowed to its peers' pace is not named

**Open.**

**Found by** the model that fixed the other answers, while it checked them: `diagnose` named 30 of a slow node's 32 ranks, in `ocean` on 65,536.

**How it shows.** Four of 16 ranks are 20% slower in 60 of 100 steps. One has 85% of the others' work, and is left out. With 80% and 30%, it is called 3% slower
throughout. `exclude` still has the node.

**Cause.** By reading only: the floor under what is usual for a rank, in `spells::usual` of `crates/blame`.

**Tried.** Nothing.

A limit of the same code has no test, and was not shown: a stretch must stand out from its rank's scatter within one epoch, and ranks without steps have only "throughout"
judged over the whole run.

**Expected failure.** `tests/known_issues/answers/lighter-rank-slowed.py`.
