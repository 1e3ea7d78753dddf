# Threads that are made in each step were miscounted

**Found by** a tester (a model) that had not written the code. **It is fixed** for new recordings. For three threads on one core, `diagnose` said 2 to 16, and gave 0.9 to 3.4 s for a gain of 4.6.

**Cause.** The agent listed every thread that it had seen at a save, with only what that had used until then. The answer took the list for one team.

**Fix.** The agent keeps places in a team (`agent/src/threads.rs`), and a new thread takes that of one which has ended. The process's clock has the time of ended threads, so what nobody was seen to use is known in sum.
That goes in equal parts to the places that were vacated in the last second. While threads come and go they are read at each look, or every 4 ms for each if they are many.

| Work of each thread in a step, the main one first | True gain | 0.7.0 | Now |
|---|---|---|---|
| 3 of 20 ms | 2.19 s | none | 3 threads, 2.12 s |
| 3 of 2 ms | 2.31 s | none | 3, 2.21 s |
| 4 of 0.3 ms | up to 3.61 s | none | 4, 3.11 s |
| 0, and 4 of 50 ms | 2.38 s | none | 4, 2.34 s |
| 0, and 6 of 3 ms | 2.84 s | none | 6, 2.75 s |
| 30, 120 and 30 ms | 1.14 s | 2, 0.41 s | 3, 1.11 s |
| 0 and 100 ms; 100, 1 and 1 ms | under 7% | none | none |

**Limits.** Unequal threads that live for under 20 ms count as equal. Their waits for a core are scaled from the part that was seen.

**Cost.** One more file is read for each thread at a save. The frequent readings are made only for such ranks, and were not timed.

**Tests.** `threads_that_are_made_in_each_step_count_as_the_team_of_one_step` in `record::inside`, and one in `threads.rs`.
