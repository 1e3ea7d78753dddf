# A worker thread that waits for the disk

**Problem.** The recorder read the counts of the thread that calls MPI. While an OpenMP worker waited for the disk, that thread spun or slept at the
barrier, and the rank "computed too long" or "was asleep".

| Option | Why not, or why |
|---|---|
| The process's counts of blocks | They give no time, and a log that is written to the page cache has some |
| The kernel's delay accounting | It is exact, but off by default, and only root can turn it on |
| Intercept `read` and `write` | The recorder replaces no function of the C library, so that it cannot change a job |
| **The agent looks at every thread's state, each 20 ms** | It needs no privilege. Its resolution suits stalls, and not waits of a few milliseconds |

**Wrong guess.** Counting only the looks that found state D passed the test, whose worker is in that state throughout. A real loop of synchronous 4 KiB writes was in it at
22 of 80 looks, and in the kernel at the rest: 160 and 228 ms of a stall of 500 were named, and the old words stayed. Adding the worker's ticks in the kernel between two finds named 208 to 364 ms, and the cause was right in 4 of 6 runs.
Now all of a stretch counts in which the worker was found waiting, and neither slept nor gained a tick of user time: 412 to 508 ms were named, and the cause was right in 10 of 10 runs.

On a busy machine the spinning thread was also preempted for over half of the stall, and that was given as the cause. A core would not have helped it, so the worker's time now replaces that as well.

**Left.** Nothing shows that the main thread spins, and does not work. If it computes longer just while a background thread writes unusually much, the cause is given as `io`.

**Tests.** `record::time::a_rank_whose_worker_waits_for_a_disk_does_so_whether_it_spins_or_sleeps`, and `lost::tests` in `crates/agent`.
