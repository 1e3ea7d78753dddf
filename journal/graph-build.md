# Building the graph: transpose, then guess and check

**Problem.** 40 billion events lie by rank on 300 machines with 4 GiB each. Matching needs both ends of
a message, the rule for hidden waits needs a partner's whole recent timeline, and a rooted collective
needs every member. Any machine may die, and the result must not depend on the cluster.

## Two designs

Only the first was built. The second was rejected by argument, and [later by numbers](graph-build-speed.md).

| | Transpose: slice by window, build each window for all ranks in one memory | Stream each shard through time, and swap boundary records |
|---|---|---|
| Hidden waits, trees, scans, cycles | local look-ups | a query round each, and a transposition for rooted collectives anyway |
| Shifting for causality | a replay of one window | a distributed fixed point |
| Extra data | slices, about 6 bytes an event, for the length of the build | boundary records; half the ranks of a 128-rank ocean shard are on its edge |
| Memory | one window: about 0.5 GB at 65,536 ranks | one shard: fits a core's cache |
| Order | window n needs what is open after n - 1 | none between shards |

The second would probably be faster per core, since the first is bound by memory latency. The first has
one hard problem where the second has four.

## What is open between windows

A chain through 8,500 windows cannot be sequential, and traces without cuts have no point where nothing
is open. Options: an extra matching pass with a prefix join; channel counters at agreed times; or
guessing. A stretch now matches a few earlier windows from nothing, hashes the state that it reaches,
and counts only if the stretch before ended with that hash. That also covers clock shifts and deferred
calls, which the other two would each have needed a rule for. Tiles are filed under the hash, so a wrong
guess is never read.

- A rank that waits through the whole run defeated every warm-up, and took each stretch back to window
  0. Slices now repeat what stays open across them.
- The first retry rule redid every stretch after the first misfit, three times over for one stall in
  `split`. Retries now widen by a factor of four, and stop on meeting the earlier try's hash.
- With default windows and stretches of 8, none of `coupled`, `split`, `solver` (4,096 ranks) and
  `hotspot` (16,384) needed a retry.

## Hidden waits

"The latest partner that entered MPI during the call" blames a slow transfer on any sender that happens
to go on calling MPI. Two conditions fix that: the entry must lie in the last quarter of the excess, and
the partner must still have its side open. On the 12-rank MITgcm trace 188 calls get such an edge, and
0.1% of all time stays unexplained. On the generator's patterns, which have no hidden waits, none does.

Two wrong guesses showed only with traces written another way:

- Only calls that complete a request were taken to wait, so only the starts right after them were kept
  off cycles. But a slow `isend` can get an edge too. With two ranks in lockstep, each got one from the
  other's next call, and the run never ended; 8 of about 70 random tables hit that. The seeded traces
  had never called an `isend` one. Now one function says which calls may wait.
- Compute between polls counted as backing off only up to 200 us. OTF2 shows a sleep as compute, so a
  loop around a 1 ms sleep had no origin. Raising the limit alone would take work with tests in it for
  waiting, so pauses up to 2 ms count only when one loop has 64 of them. That number is a judgement, and
  was not fitted to real traces.

## Clocks

The first estimator put each clock midway between its causal bounds. That mended all 16,095 violations
of the EZTrace MITgcm trace, and looked finished. On generated traces with known offsets it was wrong by
milliseconds: a rank that always arrives early has as much room as it waits.

| Worst error, 32 ranks, offsets up to a day, drift up to 50 ppm | Midway | Exits of collectives aligned, within the bounds |
|---|---|---|
| `ocean` | 5.6 ms | 93 ns |
| `coupled` | 1.7 ms | 18 us |
| `solver` | 627 ns | 720 ns |
| `split` (no collective) | 1.9 us | 1.9 us |

It also moved a whole clock to excuse one bad timestamp. An estimate is now kept only if fewer calls
violate causality than before.

## Killed jobs without markers

Steps were found as a count of repeats that most ranks share. The ranks of a killed job stop at different
points and share none, so LAMMPS cut at 55 to 90% kept 1% of its steps. When anything hints at a cut-off
end, each rank now takes its most frequent mark of about the right period. Nearest period and best
evenness were tried first, and both chose marks that occur in only part of the run (46% and 22% kept).

## Shards

Whole nodes suit the shared network card, but `hotspot` scatters neighbours over nodes: at 65,536 ranks
93% of messages crossed shards, and the engine ran 8 times slower than on `ocean`. Bisecting ranks
instead leaves 17% crossing at 16,384 ranks. METIS was not tried; greedy growth from three starts is 100
lines and repeatable.

## Speed and memory

All on a machine with three to five times more runnable threads than cores, so the rates are low.

- The profile is flat, and its peaks are cache misses on a partner's half. Reading ranks in batches of
  512 events, checking and anchoring a shard in one visit, and a cheaper table for repeated values took
  `ocean` at 16,384 ranks from 3.6 to 4.2 million events a CPU second, measured side by side.
- Working out what each part does once a chunk, not once an event, took `solver` at 4,096 ranks from
  2.3-3.1 to 3.3-4.0, and `ocean` from 3.9-4.8 to 4.3-5.4, in three runs each.
- Servers peaked at 0.8 to 1.4 GB while only 0.62 GB was live. The guess was fragmentation of the
  per-rank vectors. The cause was the allocator keeping memory for each of many short-lived blocking
  threads; with a fixed pool of readers the peak is 0.78 GB.
- On `split`, whose windows end at times, fragmentation was real: each rank's vectors were resized from
  window to window. Freeing them all after each window, and weighing messages into a window's size, took
  a 12-thread server from 1.57 to 1.08 GB, and a 1-thread server peaks at 0.82 GB. About 20 MB a thread
  of the rest is the allocator's huge pages: with `MIMALLOC_ALLOW_THP=0` the 12 threads take 0.83 GB.
