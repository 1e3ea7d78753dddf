# Periodic noise restarted on even steps of several rounds (partly open)

**Found by** a tester (a model) that had not written the code, when it checked the fix of [crowd-locks-on](bug-crowd-locks-on.md).

**It showed** as 3.2% more added time than with `--noise-clock exact`, on 512 ranks with steps of exactly 147 ms, each three rounds of work and an allreduce.

**Cause.** The time between two fixed cuts was divided by whole steps. A cut may fall at any collective of a step, so even steps looked uneven.

**Fix.** Steps also count as even if they are so between cuts at the same place in their steps, which the counts of events tell, or if the time for each event is. The first serves a few rounds of any lengths, and the second many equal ones.

**Test.** `noise::steps_of_several_rounds_keep_one_clock_if_they_are_even_wherever_they_are_cut`, in `crates/sim`.

**Cost.** Such runs take as long as with `--noise-clock exact`, and get its digest.

**Left.** Even steps still restart if they have so many unequal rounds that no three cuts fall at one place.
On 512 ranks with 23 rounds of 49 or 98 ms in a step, noise added 2.6% more than with one clock, over 32 seeds. With 47 such rounds, or 23 of 5 to 90 ms, the error was under 0.1%.

**Expected failure.** `tests/known_issues/answers/even-steps-of-three-rounds-restart.py`.
