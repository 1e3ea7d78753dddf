# `nodes` counted the traces before and after a gap as two jobs

**Found by** a tester (a model) that had not written the code. Its script was lost, so the case was rebuilt from its name.

**It showed** as a job for each of `NAME` and `NAME-after-gap`, so one launch could exclude a host.

**Cause.** Traces were joined by their chunks or their times, and those two share neither.

**Fix.** Traces with one recording's identity are one job. The losses of its parts add up, unless the parts overlap in time.

**Tests.** `record::gaps::the_steps_before_between_and_after_gaps_all_answer` in `crates/cli`, and `same_job::tests::each_time_of_a_launch_counts_once` in `crates/diff`.

**Cost.** Not measured. Tables carry no identity, so exports of two parts count apart once the recordings are deleted.
