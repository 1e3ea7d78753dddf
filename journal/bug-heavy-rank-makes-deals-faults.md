# A rank that is always heavier has its deals called faults (open)

**Found by** a tester of [a fix for moved work](bug-unsteady-peer-hides-a-fault.md) (a model) that had not written it. That fix caused it.

**How it showed.** In a job whose load is dealt out anew, rank 0 always has 60% more. Its larger shares became a second `slow` or `recurring` finding, in 4 of 28 such jobs.

**Cause.** A stretch that makes its rank the heaviest by far is not taken for moved work, and such a rank always is.

**Tried.** Nothing yet. That fix stays, since the fault that it uncovers cost a real run 11%. The rank's own lightest load could be the yardstick.

**Expected failure.** `tests/known_issues/answers/rebalanced-job-stalls-by-size.heavy-rank.py`.
