# A build that could never fit kept every other job in the queue

**Found by** a reviewer (a model) that had not written the code. It came with [the fix for full disks](full-disk-fails-work.md), and was in no release.

**How it showed.** A trace's chunks fitted the disks and its tiles did not. A run of 8 ranks on another trace was still queued after 120 s.

**Cause.** A job that found no room stayed admitted between its tries. So it kept its disk reservation, which was more than was free, and a first build now tries for ever.

**Fix.** A build or a run that finds no room goes back to the queue, behind all jobs that were not sent back. Those that wait for room take turns.
The small run was then published after 2 s, on a busy machine.

**Test.** `jobs_that_found_no_room_take_turns_behind_those_that_fit` in `crates/control`.

**Cost.** A new job may wait for the end of one try. A job that was sent back [could wait for good](sent-back-job-starves.md), which was fixed later.
While it waits, its progress gives its place in the queue and not the full disk. No format changed.
