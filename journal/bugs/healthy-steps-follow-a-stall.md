# After a stall, `stalls` also listed healthy steps

**Found by** a tester of the clients (a model) that had not written the code. 0.3.0 has it too.

**How it showed.** In a job with halos and no world collective, 6 of the 8 entries said "is healthy".

**Cause.** A step was listed if the replay without the stall shortened it. There other ranks end the later steps, so each moves by the ranks' scatter.

**Fix.** Steps of usual length with no overrun of their own are asked about, the largest first. The first healthy one and all smaller ones are left out.
Asking about each would take one `why` for every second step of a large job.

**Test.** `waves::the_steps_that_a_stall_only_times_by_other_ranks_are_not_listed` in `crates/blame`.

**Cost.** One more `why` in such jobs, and 32 at most.
