# Threads that are made in each step were miscounted

**Found by** a tester (a model) that had not written the code. **It is fixed** for new recordings. For three threads on one core, `diagnose` said 2 to 16, and gave 0.9 to 3.4 s for a gain of 4.6.

**Cause.** The agent listed every thread that it had seen at a save, with only what that had used until then. The answer took the list for one team.

**Fix.** The agent keeps places in a team (`agent/src/threads.rs`), and a new thread takes that of one which has ended on the same cores. The process's clock has the time of ended threads, so what nobody was seen to use is known in sum.
That goes in equal parts to the places that were vacated in the last second. While threads come and go they are read at each look, or every 4 ms for each if they are many.

| Work of each thread in a step, the main one first | True gain | 0.7.0 | Now |
|---|---|---|---|
| 3 of 20 ms | 2.10 s | none | 3 threads, 2.07 s |
| 4 of 0.3 ms | 2.77 s | none | none |
| 0, and 4 of 50 ms | 2.36 s | none | 4, 2.33 s |
| 0, and 6 of 3 ms | 2.73 s | none | 6, 2.64 s |
| 30, 120 and 30 ms | 1.08 s | 2, 0.41 s | 3, 1.10 s |
| 0 and 100 ms; 100, 1 and 1 ms | under 7% | none | none |

**Failed attempts,** which another tester (a model) found. A thread that took any free place moved a worker's time to its own core. And scaling unseen waits for a core from the seen ones gave a finding to a rank with one thread of 0.1 ms at a time, since the threads that are seen are those that wait.

**Limits.** Unequal threads that live for under 20 ms count as equal, and much of their waiting is not seen. Those under 2 ms are missed, and at just that length the gain can be too low.

**Cost.** One more file is read for each thread at a save. The frequent readings are made only for such ranks, and were not timed.

**Tests.** `threads_that_are_made_in_each_step_count_as_the_team_of_one_step` in `record::inside`, and two in `threads.rs`.
