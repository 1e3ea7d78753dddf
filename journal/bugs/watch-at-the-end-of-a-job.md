# `watch` misjudged how a job ended or paused

**Found by** a tester (a model) that had not written the code.

| It showed | Cause | Fix | Test |
|---|---|---|---|
| "Has ended ... No fault was found", from a snapshot of the first steps | A recent snapshot counted as current in any state | An analysis counts only for the stage in which it began: running, ended or sealed. After the end, a new snapshot is judged whole | `status::the_findings_on_an_ended_job_…` in `crates/server` |
| "Ranks 0..3 are not held up", in a second long pause of all four | A stay as long as an earlier one counted as progress, even the one that was being reported | The ranks that a usual pause is about do not advance | `a_usual_pause_is_partial_only_…` in `crates/hang` |
| No word on the standstill in which a job was killed | A usual pause was dropped, as for a job that runs | It is dropped only while the job runs | `hang::a_job_that_is_killed_in_a_stay_…` in `crates/server` |
| A job that deadlocked at its start had a healthy step 1 | The one step that was begun stayed in the graph | Such a trace has no steps | `hangs::a_job_that_deadlocks_before_…` in `crates/cli` |
| Ctrl-C deleted a home's trace of a hung job | `record` frees the name of a trace that it could not import | It deletes no unfinished trace | `watching::an_interrupt_keeps_the_trace_…` in `crates/cli` |

Waiting for the seal was rejected for the first. A home's trace is sealed only when the job's script ends, and a killed job's never is, so `watch` would not have returned.

The first fix for the last kept a trace only if `watch` called it hung, so that an interrupted job could be recorded again under its name. That was a guess, and it lost.
With a `watch` running, `record` got reports of up to 5 s before the end, and a tester (a model) who interrupted it 14 s into a deadlock lost the trace in 2 of 2 tries.
An error of that call deleted the trace too, as did a hang that was still too short to be called one. Fresher reports would have mended only the first of the three.

`record` now deletes only a trace that the build has refused, which answers nothing, and only while the spool has all its chunks. The price is the same as on a cluster:
recording again under an interrupted job's name is refused, and the error names `ripplecast delete`.
