# A preempted receiver makes a buffered send seem to hold it

**Open.** Found by a tester of the recorder (a model) that had not written the code, on a machine with ten times more threads than cores.

**Shows as** a predicted cost of about 100 ms, with no range, for a delay that really costs nothing. The job sends with `MPI_Bsend`, and in the recording its receiver was
preempted for 130 ms or more after the sender's move.

**Cause.** Not traced. Recordings of 0.4.0 give the same figures in both releases. In one run side by side, 7 of 8 new recordings had it, and 2 of 8 that 0.4.0 made.
[Possible edges](possible-edges.md) has the rules that it concerns.

**Expected failure.** None: it needs that load.
