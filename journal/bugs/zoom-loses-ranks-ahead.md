# A zoom left out the ranks that had run ahead

**Found by** a tester of the core (a model) that had not written the code.

**How it showed.** In a ring with a stall of 300 ms, a wide map had 144 ranks waiting in one column. Zoomed to that
column, it had 16.

**Cause.** A span of time was taken to end with the windows of the last rank's step. Without cuts, other ranks may be
any number of steps ahead.

**Fix.** It ends at the next cut, or with the run. Timelines still stop once their own ranks have passed the span.

**Also mended.** From a tester of the pages: `why --rank R` says when R itself stalled; every step group has the same
count of unusual steps whichever is asked about; a recurrence is given only if the origin is one of its steps; and each
slow rank's row counts one rank.

**Test.** `sums::a_zoom_shows_the_ranks_that_are_many_steps_ahead`.

**Cost.** In a run without cuts, a map of ranks simulates from its span to the end of the run, on all holders.
