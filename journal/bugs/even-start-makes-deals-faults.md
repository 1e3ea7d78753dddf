# An even start made faults of all later deals

**Found by** a tester of the clients (a model) that had not written the code. It came with [an earlier fix](faults-in-turn-are-moved-work.md). Release 0.3.0 is wrong there too, with or without that start.

**How it showed.** 32 ranks have four patches each for ten steps, and then four or five, dealt out anew every 50. The job had 590 stalls, had "lost 19.5% to small delays", and had no `imbalance`.

**Cause.** No work counted as moved if all ranks were at their lightest at one time.

**Fix.** Where, more than three times, some ranks get lighter just as others get heavier, that time must lie after the first such deal. A stretch that began before that deal needs a peer that gives work up only at its end, if another is as heavy. Of 350 random jobs of this kind, 134 had a false finding before and 75 after.

**Failed attempt.** Allowing both wherever there were such deals took 78 of 491 ms off the lost time of a real LAMMPS trace, whose ranks are slow in turn on a busy machine.

**Tests.** `moving::an_even_start_makes_no_faults_of_the_deals_that_follow` and `real::a_rank_that_is_slow_now_and_then_on_a_busy_machine_was_dealt_no_work`.

**Cost.** In two of those jobs, a fault of 30% among patches of 25% is no longer named. It had been, among hundreds of false stalls.

**Left.** Where each rank is heavy in under a sixth of the steps, its load does not count as moving: see [the other entry](rebalanced-job-stalls-by-size.md).
