# A long job that is rebalanced a few times has thousands of stalls

**Open.** It is new or worse with [the fix of epochs](bug-judged-by-epoch.md).

**Found by** a tester of that fix (a model) that had not written the code.

**How it shows.** Twelve ranks swap their loads every 2,000 of 6,000 equal steps, and one stalls for 30 ms. In 2 million events that is one stall. With the same work in
6.5 million, it is 5,486 stalls and 5.4 s lost, and ten ranks are slow. Release 0.3.0 is right there, and wrong too with four deals. With 12 or 30 deals both are right.

**Cause.** By reading only: where loads change about once an epoch, no epoch sees them wander. `Survey::norms` in `crates/blame` takes each rank's lowest level
for its norm, so whole epochs are booked as slow-downs, which `mark_ordinary` does not take for moving work.

**Tried.** Nothing.

**Expected failure.** `tests/known_issues/answers/rebalanced-job-stalls-by-size.py`.
