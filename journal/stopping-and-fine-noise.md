# Stopping work, and noise that is too fine to step through

## The problem

Two periodic sources of 60% each left no free moment on some ranks, so one piece of work never ended. `cancel`
reached a partition only between calls of `advance`, so the thread kept its turn and every later run hung.
Legal noise had the same fault in a milder form: an hour's piece under 1 us detours took 2.5 billion steps.

## Stopping

| Option | Why not |
|---|---|
| A budget that makes the kernel yield inside a piece | The cursor of every source would have to be saved in mid-piece, in the hottest loop |
| Return early with a wrong time, and have callers discard it | Questions put windows in a shared cache, so one missed check keeps a wrong answer |
| **Unwind from a thread-local check** | Chosen. No result exists to be kept, and the hot path has no new branch on success |

The check is made when noise goes on for many detours, and by every thread that waits for tiles. That wait was a
second way to keep a thread: it lasted as long as a rebuild, or 35 s for a silent holder.

## Mixes

The free share of a mix depends on phases that the seed picks, so the refusal uses the worst case: cycles' shares add,
and random sources multiply what is left. It also refuses two cycles of 50% whose periods would in fact leave gaps.
Only sources that select the same rank, step and region add up.

## Sums over many detours

A cycle has a closed form: whole laps by division, and the rest by a search in its free times.

Random noise has to give the same end to the nanosecond however work is cut, since a program and its detail cut it
differently. That rules out a normal draw for a long piece. These were weighed, and only the last was built:

| Option | Trouble |
|---|---|
| Split a Poisson count down a binary tree | Exact, but every short piece pays for the descent, and the vector kernel is lost |
| Repeat one long draw | Every rank loses the same time over a lap, so long pieces stop scattering |
| **Play blocks of one long draw from random places** | Chosen. Short pieces keep their kernel, and a block's sum is a subtraction |

The reel has 2^17 cells of 32 to 64 detours, and a block 2^13. A reel of 2^15 would give 65,536 ranks only 28,000
distinct cells at a time, which by a normal estimate understates the slowest rank's excess by 4%; with 2^17 it is about 1%.
A segment's first 64 cells, and all noise with gaps over 8 ms, are drawn as before.

Milliseconds of work on one core, as medians of three alternating runs on a busy machine:

| Noise | Before | With leaps |
|---|---|---|
| 2,048 ranks, 2% periodic, every 1 ms | 39.5 | 39.6 |
| The same, 5% every 50 us | 264 | 49 |
| The same, 2% random, of 10 us | 96 | 101 |
| 16 ranks with delays of 200 ms, 50% random, of 1 us | 1,124 | 69 |
| The same, 50% every 2 us | 339 | 1.7 |

A first version leapt after 32 periodic detours, and made the first row 25% slower. I blamed spilled registers, and moving
the leap out of line gave back little. A leap divides for each lane, so it now needs work of 128 detours.

Two *fine* sources on the same work still cost a step for each detour of the coarser. Composing them, with the second on
the first's free time, would have a closed form, but would stretch the second's period and break up coscheduled noise.

## Several fine sources

That last cost was still billions of steps for hour-long pieces, so the model changed. Only the last of these was built:

| Option | Trouble |
|---|---|
| Lay the finer source in the coarser's free time | Each cursor needs the other's total since the segment began, and a source that is limited to a region makes the clock jump |
| One reel for each set of sources | Sources have their own keys and cells, and a cycle has a phase |
| Choose by the length of the piece | Programs, detail and windows cut work differently |
| **Let overlapping detours add up, and shorten them by the expected overlap** | Chosen. The end is a first passage of "time less all detours", which no cut moves, and each source leaps by itself |

An hour then takes under a million leaps in each of seven mixes, which take 4 to 95% of the time, within 0.3% of the merged share.
Shortening is fixed for each source, because a cursor that had passed a short detour would miss its longer form in the next
region. That is why selections must nest. Overlaps that add also lengthen the tail: 64 ranks that meet every 100 us lost 46.1,
132.3 and 68.3 ms in three mixes, against 45.4, 130.2 and 66.8 merged. Coarse noise therefore still merges.
