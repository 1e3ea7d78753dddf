# The health report left out what recording polls costs

**Found by** a tester (a model) that had not written the code.

**How it showed.** A rank called `MPI_Iprobe` between small pieces of work. Recording added 14 to 29% to its processor time, and the health report said nothing.

**Cause.** The agent counted no empty poll, taking each for a part of a wait.

**Fix.** The library counts the polls that it merges. The agent leaves out only those under 500 ns apart that end by finding something, which are a wait.

**Test.** `record::jobs::polls_that_wait_for_nothing_count_for_the_cost_of_recording`.

**Cost.** One addition for each merged poll, and one comparison for each call in the agent. That was not timed.
