# A loss of 1% to 2% is said to be under 1% (open)

**Found by** a second reader (a model), beside [cut-ensemble](bug-cut-ensemble.md). Release 0.6.0 says the same.

**It shows** where two of ten ranks are 1.9% slower throughout. `diagnose` says that "under 1% of it was lost to ranks that were slower than their peers".
With 1% of scatter, a run in which they are as quick as the others is 1.6% shorter. A member of a cut ensemble that is 1.5% slower gets that sentence too.

**Likely cause,** not traced: a rank must be 2% slower than its peers to count, and the sentence promises 1%.

**A cure** is to state the bar of 2% there, or to give a doubt below it. Neither is built.

**Expected failure.** `tests/known_issues/explanations/slight-loss-is-denied.py`.
