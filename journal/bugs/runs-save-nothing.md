# A run in many partitions saved nothing before its end

**Found by** the project's own records: in [the fault audit](../fault-audit.md#slow-calls) a run of 3 s took 233 s, and saved nothing
in five attempts.

**How it showed.** A run with `--protocol ordered` or `--partitions` began anew after each fault, and so never ended while faults
came more often than it lasted.

**Cause.** Only finished tasks are saved, and tasks were sized by events. Where partitions lie on several servers, round trips set the pace, so
a run of seconds or minutes was one task.

**Fix.** Such a run has at least 16 tasks, if it has that many windows, and they shrink with the number of variants.

**Test.** `a_run_in_partitions_keeps_its_progress_through_repeated_kills` in `crates/seeded`. All servers are killed after half of the run's usual time, again and again.
Without the fix it had not ended after eight kills, and with it it ends after two.

**Cost.** More checkpoints: 2.16 virtual seconds for 2.12, and 6.36 for 6.29 with `ordered`. Runs that leave both choices to the planner are as before.
