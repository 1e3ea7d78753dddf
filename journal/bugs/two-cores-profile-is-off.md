# Waits for a core go to all functions alike (open)

**Found by** the project's own tests on two cores, where `physics` had 0.42 s for its timer's 0.75, of a path of 3.1 s.

**Cause.** The timer ticks only while the rank is on a core. Its waits for one are known for each 80 ms, and go to all ticks of that time alike. In `timed.c` they all fall in `physics`, which runs while the other ranks work.
With rivals in only one of two functions of 8 ms, that one gets 51% for 89.

**Why it stays.** No user can sample a thread as it is preempted where `perf_event_paranoid` is 2. The gap before each tick would place a wait only to 10 or 20 ms of work, and would give the waits of a rank that yields in MPI to the function that follows.
Leaving all such time unsampled would be true, but loses the right answer wherever a core is shared evenly. Neither was built.

**What is done.** A note says how long the rank waited. With under six cores, the test allows each function that much more error.

**Expected failure.** `tests/known_issues/cluster/two-cores-profile-is-off.py`.
