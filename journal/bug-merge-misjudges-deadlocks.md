# `--merge` misjudges deadlocks (open)

**Found by** the model that wrote `--merge`, and by the judge.

**A deadlock is predicted as a job that runs.** Two ranks send each other 8 KB with `MPI_Send`, and then receive. Merged by eight, each message has 64 KB, and the trace shows that a send of 32 KB waits for its receive.
Both ranks would wait in their sends for ever, but `run` gives a total. Where such a wait is no deadlock, the job can be slower than its range.

**Cause.** A merged message that outgrows the eager limit pays for a handshake, but its sender gets no edge from the receive's post. The check for circles sees only edges.

**A job that runs is refused.** Under `--merge region=halo,every=3`, the judge's program 8143 is said to deadlock: rank 0's allreduce waits for rank 3, whose wait in the halo waits for rank 0.
The judge runs the merged program to its end, 0.45% sooner. It has cancelled requests. The cause has not been traced.

**A cure** for the first would add that edge at the high end of the range, and in the likeliest replay where the trace shows the limit. A circle at the high end alone needs both readings. It is not built.

**Meanwhile,** each merge's note says that the job may be slower than the range, or deadlock. Of 90 fresh merges, [83](../docs/accuracy.md#predictions) were within 10% or in their range.

**Expected failures.** `tests/known_issues/explanations/merge-misjudges-deadlocks.py`, and `changes::a_merge_that_runs_is_not_refused` in `crates/cli`.
