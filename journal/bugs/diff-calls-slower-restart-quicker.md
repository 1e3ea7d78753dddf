# `diff` called a longer restart file quicker

**Found by** a tester of recent fixes (a model) that had not written the code.

**Showed as** "6.6% less" for 5.6 s after 120 steps against 5.0 s after 100. A history with a header of 200 ms still failed the gate.

**Cause.** A last write either [grew with the run](diff-blames-output-that-grows-with-run.md) as a whole, or not at all.

**Two truths.** A history with a fixed part and a slower restart file give the same traces. Whatever comes once in the last three steps, and takes longer in the longer run, now has both readings.
If they differ by 1% of a step, the answer says which it supposes, and gives the other's change too. A limit that lies between them is refused.

**Failed attempt.** At first only a note had the two readings, and only if the write grew about as the steps did, in the very last step. A second reader (a model) rejected that:
"No cause makes 1% of a difference" was false of the slower file, and `--max-slowdown` passed it.

**Test.** `like_work::a_last_write_that_may_grow_with_the_run_gets_both_readings`, which builds both twins.

**Cost.** `--max-slowdown` refuses some pairs of unequal length that it passed or failed. The time was not measured.
