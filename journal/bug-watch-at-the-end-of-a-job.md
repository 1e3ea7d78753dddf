# `watch` misjudged how a job ended or paused

**Found by** a tester (a model) that had not written the code.

| It showed | Cause | Fix | Test |
|---|---|---|---|
| "Has ended ... No fault was found", from a snapshot of the first steps | A recent snapshot counted as current in any state | An analysis counts only for the stage in which it began: running, ended or sealed. After the end, a new snapshot is judged whole | `status::the_findings_on_an_ended_job_…` in `crates/server` |
| "Ranks 0..3 are not held up", in a second long pause of all four | A stay as long as an earlier one counted as progress, even the one that was being reported | The ranks that a usual pause is about do not advance | `a_usual_pause_is_partial_only_…` in `crates/hang` |
| No word on the standstill in which a job was killed | A usual pause was dropped, as for a job that runs | It is dropped only while the job runs | `hang::a_job_that_is_killed_in_a_stay_…` in `crates/server` |
| A job that deadlocked at its start had a healthy step 1 | The one step that was begun stayed in the graph | Such a trace has no steps | `hangs::a_job_that_deadlocks_before_…` in `crates/cli` |
| Ctrl-C deleted a home's trace of a hung job | `record` frees the name of a trace that it could not import | Not if the job has hung | `hangs::a_hung_job_that_is_ended_without_…` in `crates/cli` |

Waiting for the seal was rejected for the first. A home's trace is sealed only when the job's script ends, and a killed job's never is, so `watch` would not have returned.

Keeping every interrupted trace was rejected for the last, since recording again under the same name would then be refused.

**Open.** With a `watch` running, a tester (a model) interrupted `record` 14 s into a deadlock, and the trace was deleted in 2 of 2 tries. It stayed at 25 s, and in 4 of 4 tries without a watcher.
The likely cause is that `record` gets the follower's reports of up to 5 s before the end, which do not show a hang yet. There is no expected failure.
