# The gain of a core for each thread is too high (open)

**Found by** `benches/recorder/inside.py rebind` on an idle machine of 32 virtual CPUs. Earlier tries were on a loaded one, where GROMACS was 1 to 17% off.

| Job | Ranks and threads | Error of the gain, in %, with no binding afterwards | With a core bound to each thread | Ranges that held then |
|---|---|---|---|---|
| GROMACS | 1 and 3 | +12, +17, +14 | +19, +13, +13 | 3 of 3 |
| | 2 and 2 | +26, +38, +44 | +36, +28, +26 | 3 of 3 |
| | 4 and 3; then 3 and 4 | +25, +38, +17 | +15, +21, +31 | 1 of 3 |
| LAMMPS, three ranks on one core that yield | | | -11, -9, -7 | 3 of 3 |

**Cause.** The gain takes each thread's work to last as long beside the others as it did in turns. The spread runs took 1.2 to 1.9 times what was predicted.
Threads side by side share memory and cache lines, and a virtual CPU may be half of a physical core. Which of these it was here was not measured. A trace in which they took turns shows none of them.

**Failed attempts.** The range's low end was 85% of the gain in compute. Then it let that work take half as long again, which was chosen from the first column of errors.
The second column is of another box of water, with that range. It still missed where many threads have little work each.

**Narrowed.** Threads that do and do not slow each other give the same trace, so no constant can be right. The answer now says "at most", gives the replay's figure with what it assumes, and names the recording that settles it. The range begins at 0, which saves a replay.
Its top no longer leaves in what other jobs' processes took of those cores, which was the likely cause of its one miss for [ranks that share a core](../inside-a-rank.md#shared-cores), by 0.02 s. That job was not recorded again.

**Left.** A job can be slower on more cores, by any factor. The words say so, but `gain_range_ns` has no open end. And the replay's own figure is as far off as before: each block's time off its core is not in the graph.

**Tests.** `record::inside::threads_on_one_core_are_found_with_their_binding_and_priced_by_their_flags` has the range and the words. The expected failure is `tests/known_issues/cluster/shared-core-gain-too-high.py`, whose two threads work on one counter.
