# A listening thread that heard before the first step lost its edges

**Found by** the test of a rank that spins for its listener, which failed once on a loaded machine. With 50 such jobs on 8 cores, 9 of 150 recordings had no range. 0.6.0 gives the same wrong answer. **It is fixed** for new recordings and imports.

**What happened.** Rank 1 replies once its listener has heard from rank 0. If the first message came before rank 1 had marked step 1, its later receives became `other` calls, with no edge.
Removing a stall of 1 s on rank 0 was then said to gain nothing, with no range. It really gains all of it.

**Cause.** In a job too young for a pace, `timeline/src/threads.rs` puts a listener in the background unless it has had the same calls in every round from the first. The early message left step 1 with none.
By reading, start-up's collectives counted as rounds too, so that no listener was even in a job that had any.

**Fix.** Rounds count from the first step, and a message in start-up may stand for that step's.

**Left.** A listener that is judged to be in the background still has no edge at either end of a range.

**Test.** `a_rank_that_spins_or_sleeps_for_its_listener_may_have_waited_for_a_stall` in `record::threads`. It had come to avoid that order, and now has it by chance, early, late, and after barriers.
