# After an upgrade, `nodes` counted two imports of one job apart

**Found by** a tester of the operator's tools (a model) that had not written the code.

**It showed** with a table whose clocks are repaired. It was imported twice, and one trace expired under 0.5.0. They were one job before the upgrade, and two after it.

**Cause.** Traces with the same calls on rank 0 stay apart if their totals differ. Totals depend on the release, and the expired trace keeps 0.5.0's.

**Fix.** Totals are compared only between traces that one release judged. The newer trace stands for the job.

**Test.** `same_job::tests::totals_of_two_releases_do_not_part_a_job_and_the_later_trace_stands_for_it` in `crates/diff`.

**Cost.** Two made-up jobs that differ only in a delay which rank 0 never felt count once, if one has expired under 0.5.0. No time was measured.
