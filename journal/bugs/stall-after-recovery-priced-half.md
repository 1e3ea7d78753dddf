# The stall of a rank that had recovered was priced too low

**Found by** a tester with programs of its own (a model) that had not written the code. A node was three times slower until step 379. Its rank's stall of 80 ms in step 395 gave back 40.

**Cause.** A delay is measured above its rank's level, and was so also where the level does not hold. `why` also took that level for the routine of every step.

**Fix.** Outside the level's steps, all that the rank lost is the delay, and the level is no routine. A stall of just the level's size has the rows of one more slow step, and gets no delay.

**Test.** `several::a_stall_of_a_rank_that_has_recovered_is_priced_in_full`.

**Cost.** Not measured. Making the table takes one more pass over each level that has lulls.
