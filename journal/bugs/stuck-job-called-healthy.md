# Jobs that stood still were called healthy

**Found by** a tester of reports and running jobs (a model) that had not written the code.

| How it showed | Cause | Fix |
|---|---|---|
| All ranks blocked on their first restart file, and the job stayed `running` | With nobody waiting, a rank asleep at a new place was no suspect | It is a pause from 3 s, and stuck from 35 s |
| A deadlocked job had "No fault" once it was killed | The status dropped the hang when the ranks ended | The verdict is kept in the states `ended` and `silent`. What is a hang while a job runs is one afterwards |
| A dead rank's forked worker kept its agent alive, and the trace open | The agent saw a death only as the closing of a socket, which the child held | It also looks at the rank's process |
| A livelock was plainly `running` | A rank that ended calls was moving | If no step has begun for twice the longest, that is a pause, with its length and the ranks' places. `diagnose` begins with it |

**Two truths with one input.** A livelock and a long phase that gathers output both end calls and begin no step, so the answer gives both readings and the state is not `stuck`.
Without marks, a livelock in which nobody waits looks like any loop of steps.

**Tests.** In `crates/hang`, `ranks_that_all_block_at_a_new_place_are_stuck_and_stay_so_once_killed` and `a_job_that_makes_calls_and_no_steps_pauses_for_as_long`, whose reports are those of both twins.
In `crates/cli`, `watching::a_hang_outlasts_its_job`, and the case `forks` of `record::hangs`.

**Cost.** While its rank writes nothing, an agent reads one more file in /proc every 20 ms. That was not measured.
