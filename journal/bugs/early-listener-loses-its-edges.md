# A listening thread that hears before the first step loses its edges (open)

**Found by** the test of a rank that spins for its listener, which failed once on a loaded machine. With 50 such jobs on 8 cores, 9 of 150 recordings had no range. 0.6.0 gives the same wrong answer.

**What happens.** Rank 1 replies once its listener has heard from rank 0. If the first message comes before rank 1 has marked step 1, its later receives become `other` calls, with no edge.
Removing a stall of 1 s on rank 0 is then said to gain nothing, with no range. It really gains all of it.

**Cause,** by reading. `timeline/src/threads.rs` puts a listener in the background unless its pace has been even, and it has always heard first. The early message leaves step 1 with none, which is uneven.
That was seen only in jobs of three steps.

**Test.** `tests/known_issues/cluster/early-listener-loses-its-edges.py` forces that order. The test that found it had left the order to chance. It now holds the first message until rank 1 is in step 1.
