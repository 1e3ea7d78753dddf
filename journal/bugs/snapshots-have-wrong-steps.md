# Snapshots had steps that the job never had

**Found by** a tester of the cluster (a model) that had not written the code. The inner loop was seen by the developer of [the forward build](../forward-build.md).

| How it showed | Cause | Fix |
|---|---|---|
| With `--step-count 80`, snapshots and killed jobs were refused, or cut into 80 pieces | The whole job's count was applied to a part | `graph/src/steps/unfinished.rs`: in a part, the count only rules out loops that have come more often. In `restep` it still means the events at hand |
| `restep SNAPSHOT --first-step 1000` counted from 1 | Its build went on from an earlier snapshot, and inherited that one's rule | A restepped trace is built from its start |
| By reading, a wide job kept the loop of its first seconds for good | Steps were sought again at each doubling only up to 67 million events, which 65,536 ranks make in seconds | A loop is sought again at every doubling |
| In start-up, `watch` said that the job had finished step 1 | A trace in which nothing repeats is one step | `watch` counts no such step until the job has ended |

**Tests.** `killed::a_killed_job_keeps_the_steps_that_it_made_of_those_that_it_was_to_make` in `crates/graph`. In `crates/cli`,
`snapshots::a_jobs_number_of_steps_leaves_its_snapshots_the_steps_so_far`, `a_job_in_its_start_up_has_finished_no_step` and `a_restepped_snapshot_of_a_long_job_counts_from_its_own_first_step`.

**Cost.** A `restep` of a snapshot with its job's own choice no longer takes tiles over. A large job without marks is built from its start each time that it has doubled, so `watch` lags then. That was not measured.

## Two truths: a snapshot without marks

Take two jobs that begin with two solves of 50 sums. One goes on so for 20 steps. In the other those were its start-up, and the sums are its steps. Up to the second solve, their chunks are the same bytes, so no snapshot can have the steps of both.
A snapshot said "up to step 103", and `watch` that the job had finished that step. Both now count rounds of a loop, and say that those are either the job's own steps, or a part of its start-up or of longer steps.
`snapshots::a_snapshot_without_marks_is_true_of_a_time_loop_and_of_a_loop_within_longer_steps` builds both twins.

LAMMPS once got an inner loop in 2 snapshots of 5. That did not repeat in 27 snapshots of four jobs on 3 ranks, nor in 31 of a fifth, which followed its minimisation and then its dynamics. Its cause is not known.
