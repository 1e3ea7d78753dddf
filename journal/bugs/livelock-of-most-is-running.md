# A livelock of most ranks was plainly running

**Found by** a model that checked the closure of [livelocks](stuck-job-called-healthy.md), and had not written it.

**How it showed.** In a job without marks, two ranks exchanged messages for ever, and the third waited for them in its step's barrier. After 37 s, `watch` said only that the job had finished round 59.

**Cause.** Without marks, a pause beside ranks that make calls needed half of the ranks to wait.

**Fix.** Fewer make a partial pause, if they have waited 10 s and twice as long as before at a place where they have been, and not by a wildcard. The text gives both readings.

**Test.** `a_job_without_marks_pauses_in_part_if_most_ranks_keep_one_waiting`, in `crates/hang`.

**Cost.** None was measured.
