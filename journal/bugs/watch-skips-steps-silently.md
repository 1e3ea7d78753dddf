# `watch` skips steps silently (closed)

**Found by** a tester (a model) that had not written the code. A stall was never shown if it came just before an output step, during an outage, in a member that lagged, or in a second loop, or while the watcher's own server was down.

**Cause.** Each way of making the answer chose its own steps, and only one of them said what it had passed over. A follower kept only its latest analysis. Any finding near a periodic step was taken for the output.

**Fix.**
- `server/src/watch/account.rs` has the judged steps and the faults of every analysis. A watcher that names its last step gets the faults since, and the steps that nothing has judged.
- `excerpt/src/members.rs` gives each step group its own latest steps, for looks and snapshots alike. They reach back to the end of the last judged step by the job's clock, which holds when another loop becomes the steps.
- A group whose last step lies far back gets a note. That covers a loop that has been left, and members that a snapshot ends with a slower one. Those steps are reported, and judged only later.
- `excerpt/src/periodic.rs` sets findings aside, and no longer steps. The excerpt keeps two earlier likes of a periodic step, and a finding goes only if its ranks had it there too, in that region and at that size.

**Tests.** `every_stall_is_shown_to_a_watcher_or_lies_in_steps_that_it_was_told_of`, `setting_periodic_work_aside_hides_no_fault_of_another_rank_or_size_and_no_step`, `each_member_has_its_own_latest_steps_and_the_slowest_has_the_pace` and `looks::a_new_owner_finds_the_stall_that_came_after_a_watchers_last_step`.

**Cost.** A look with periodic steps has six to eight more steps for each size of output. It diagnoses one or two pairs of steps, where it diagnosed one stretch or more. Members that are far apart take a diagnosis each. Other looks do the same work.

One server's CPU seconds in a minute, for a watched job of three recorded ranks. These are development builds, run side by side on a machine with a load of 75 on 32 cores.

| Job | Before | After |
|---|---|---|
| Small, judged whole | 1.7, 1.8, 1.8 | 1.6, 1.8, 1.8 |
| 180,000 events a second | 5.7, 6.4, 6.6, 6.6, 9.4, 14.6 | 5.9, 7.7, 8.9, 9.2, 9.2, 11.8 |
| The same, and rank 0 is long in every 20th step | 26.3, 28.9, 31.9 | 29.4, 31.0, 33.5 |

The means grew by 7% and 8%, which is within the spread of the runs. Nothing was measured on many machines.
