# Snapshots stop while one thread of a rank is blocked (open)

While a thread is in a send or a collective and another thread of its rank goes on calling MPI, the agent cannot lay the later calls on the rank's line.
Its chunks have a gap until the call returns, so snapshots end there. Blocking receives are let go, and reports are read beyond the gap, so a hang is still seen.

**Expected failure.** None.
