# Snapshots had steps that the job never had (partly open)

**Found by** a tester of the cluster (a model) that had not written the code. The inner loop was seen by the developer of [the forward build](forward-build.md).

| How it showed | Cause | Fix |
|---|---|---|
| With `--step-count 80`, snapshots and killed jobs were refused, or cut into 80 pieces | The whole job's count was applied to a part | `graph/src/steps/unfinished.rs`: in a part, the count only rules out loops that have come more often. In `restep` it still means the events at hand |
| `restep SNAPSHOT --first-step 1000` counted from 1 | Its build went on from an earlier snapshot, and inherited that one's rule | A restepped trace is built from its start |
| In start-up, `watch` said that the job had finished step 1 | A trace in which nothing repeats is one step | `watch` counts no such step until the job has ended |

**Tests.** `killed::a_killed_job_keeps_the_steps_that_it_made_of_those_that_it_was_to_make` in `crates/graph`. In `crates/cli`,
`snapshots::a_jobs_number_of_steps_leaves_its_snapshots_the_steps_so_far`, `a_job_in_its_start_up_has_finished_no_step` and `a_restepped_snapshot_of_a_long_job_counts_from_its_own_first_step`.

**Cost.** A `restep` of a snapshot with its job's own choice no longer takes tiles over. That was not measured.

## Open: a snapshot without marks may take another loop than the whole trace

LAMMPS once did so in 2 snapshots of 5. That did not repeat: 27 snapshots of four running LAMMPS jobs on 3 ranks, one with a minimisation, kept to one loop each. Its cause is not known.

Early in a job no fix is possible. Until an outer loop has come three times, the events are also those of a job whose steps are the inner loop. The report says that the steps are a loop's rounds, which need not be the program's.

**Expected failure.** `tests/known_issues/cluster/snapshots-have-wrong-steps.py` shows that early case: 103 steps after 2.
