# Finding starts in rounds

**Problem.** Random noise lay on the absolute clock, so each slab needed its exact start, and a run was one serial [relay](relay.md). On the hour of `ocean` and 300 one-core machines, 2% jitter on one node
did not end in 110 s. [Restarting](noise-restarts.md) the noise at cuts had been quick, but biased: whether a rank is in a detour at a cut depends on how long it has waited there.

**Roofline.** One pass of the engine over the hour is 0.25 to 0.55 s of all 300 cores, and a difference on one node about 0.07 s. A byte between servers costs 25 to 40 ns of CPU.

## Noise from each wait's end

A wait's end does not depend on the detours that its rank meets after entering it, and a Poisson process has no memory. So they can be drawn again from there, and a run's end then moves with its start.

| Choice | Why |
|---|---|
| Draw at every wait, and not only where a rank really waited | Two runs from different starts would otherwise meet other detours, and might never agree |
| A cut and the edge after it are one wait | Which collectives are cuts depends on the windows, and a timeline must not. A state after a cut so has the entry times of the few ranks whose next draw may be left out |
| A rank that enters a wait within a detour keeps its draws | Only `region=` lets that happen. The decision depends on the past alone, so it is exact too |
| An exact logarithm, with small gaps taken from the integer | The clock's gives 0.29% too many short gaps, and each wait asks whether a gap is short |
| Gaps over 0.27 s end at a blank stop | Lanes have 32 bits. Capping the gap instead would add detours |
| Fine, shared and repeating noise stays on the clock | Leaps need cells, and ranks of a node see each other's detours |

Time that the noise adds, against `--noise-clock exact`:

| Trace | Noise | Seeds | Difference |
|---|---|---|---|
| Ten cases of the sim crate's `noise` tests, which once caught the restarts' bias | 2 to 70%, also with `region=` and steps far shorter than a detour | 64 to 9,600 | Under 1%, each resolved to three standard errors |
| MITgcm, 12 ranks | All ranks; one; two sources | 2,048 | +0.12% ± 0.50; -0.9% ± 1.1; +0.51% ± 0.38 |
| LAMMPS, 8 ranks | The same | 2,048 | -1.5% ± 0.6; -2.7% ± 1.3; -0.54% ± 0.43 |
| LAMMPS, on new seeds, since that looked like a bias | All ranks | 16,384 | 0.00% ± 0.21 |

**It costs CPU time.** With noise on all of 8,192 ranks, in one partition, `ocean` took 4.8 to 4.9 ns an event for the clock's 4.0 to 4.2, and `split` 7.9 to 9.1 for 5.6 to 5.9, on a machine with three threads for each core.
MITgcm and LAMMPS, whose rows have few lanes, took 1.2 to 1.6 times as long. Those traces are too small for rounds, so they gain nothing for it.

## Rounds

They grew from [rehearsals](rehearsals.md), which ran a guessed tail of each slab and then all of it. A trial now runs all of it first, and a later one stops at the first state that it knows, so no length has to be guessed.

24 local one-thread servers at a round trip of 2 ms, on a machine with about two threads for each core. Single tries, so only the large differences count. Trials took the engine, and no sweep.

| Trace and jitter | Relay: s, CPU s | Rounds: s, CPU s | Slabs in each round |
|---|---|---|---|
| `ocean`, 16,384 ranks, 400 steps; one node | 5.2, 3.2 and 5.0, 2.5 | 0.50, 3.6 and 0.32, 1.1 | 71, 4 and 71, 1 |
| The same; all ranks | 1.6, 4.5 | 1.3, 6.9 | 71, 4 |
| `split`, 8,192 ranks, 24 steps; one node | 2.5, 10 and 1.7, 5.2 | 3.5, 8.7 and 2.4, 5.3 | 23, 21, 3 and 23, 20, 1 |
| The same; all ranks | 1.4, 4.1 | 8.1, 14.6 | 23, 21, 17, 13, 11, 9, 5, 4, 1 |

The last row lost badly: a job with no collective takes many slabs to forget its start, and each round cost a pass of the engine. So the sweep learnt to draw from waits, and such jobs now unpack each slab once and sweep it in every round.
That also leaves the relay as the way out for a job that never forgets. The swept rounds give the engine's digests, but were not timed in a release build.

Two more things went wrong:

- **Losing the leader cost up to 3.4 s** in the seeded simulation's `delays`, on five servers. Rounds had saved nothing when it fell, and the next leader began again. Each round's trials are now saved.
  And with under eight cores a run is relayed as before, which is as fast there and saves results from its first slab on. Only that second change bears on `delays`, so it no longer tries rounds.
- **Rounds under repeating noise were tried on a short job,** since its period was tiny. On 48 steps of `split` three rounds settled three slabs of 23, and the relay then did the rest. They now also need 400,000 events for each rank.

| Option | Outcome |
|---|---|
| Keep the first round's results where its guess proves right | Not built at first, since results would be computed before they are known to be safe. [It is now](#one-chain) |
| Save each trial's end in the store | Dropped before it was timed. A run's blobs lie on eight copysets, so 300 states of 0.7 MB would take about a second in each round, by calculation |
| Four short slabs for each server, as strips wanted | Dropped. It takes four times the rounds and hand-overs for the same work |
| Rounds under repeating noise | Built for long jobs, with the phase in each hash. A model of the generator gave 12 to 34 serial slabs of 300 for five cases, and no gain for one node of `split` or all of `coupled` |

## One chain

**Problem.** On 300 machines, jitter everywhere on `solver` took 1.4 CPU seconds a core for its two passes, which alone is over the aim for `ocean`. Noisy runs also idled for 31 to 63% of their time,
since each round waited for its slowest server. And the relay was a second mechanism, with its own scheduler, hand-over and faults.

| Change | Why it is exact |
|---|---|
| A trial by the engine keeps its tallies, and the run takes them from the first mark at which its state is the true one | Each stage of a trial begins from the whole state at a mark, as any task does from a checkpoint. Equal states so give equal tallies, but for the offset of their ends |
| A team's head repeats a slab as soon as the one before it has another end. The leader passes ends from team to team | The leader's proof reads only hashes, so the order of trials does not matter. A test delivers them in random orders, with losses |
| Where guesses are of no use, only true starts are handed on. That replaces the relay | It is the same chain |
| The run as recorded has a trial of each slab's last window alone | A test holds that one window from the recorded start ends with the very bytes of the whole run |

The first was rejected above, and it is a real step: tallies are now computed before their start is proven, and those of the windows before a mark are never used. No state is restored, and nothing that a run has taken is withdrawn.
It also loses a check, since no second pass reaches each start again. So a mark is now the full BLAKE3 hash, and covers the one way in which drawn noise sees the clock: a first draw within a detour of the segment's start.

We looked for a way that proves a start without simulating from a guess, and found none. Whether a rank is in a detour at a cut depends on when it entered, and the recurrence is not monotone, so it would need a kernel for intervals.

Seconds and CPU seconds on 12 local one-thread servers at a round trip of 2 ms. The two builds took turns, after one try that is left out. The machine had four threads for each core, so **only the CPU times and large differences count.**
All digests were equal. The changes were not timed one by one, but each row has mostly one.

| Trace | Scenario | What it tries | Before | One chain |
|---|---|---|---|---|
| `ocean`, 8,192 ranks, 150 steps | Jitter everywhere | Kept tallies | 0.85, 0.90, 0.92; 1.5 to 1.7 | 0.59, 0.73, 0.77; 0.9 to 1.1 |
| | On one node | The same, by differences | 0.26, 0.30, 0.38; 0.5 | 0.26, 0.30, 0.26; 0.3 to 0.4 |
| | `shared=node` | In turn, for the relay | 0.78, 0.79, 0.79; 1.1 to 1.3 | **1.78, 1.86, 1.51; 1.7 to 2.1** |
| `split`, 4,096 ranks, 20 steps | Jitter everywhere | No barriers | 2.45, 3.08, 3.48; 3.6 to 4.5 | 1.88, 2.18, 1.82; 2.9 to 3.6 |
| | Slower calls | In turn, for the relay | 1.23, 1.01, 0.91; 2.0 to 2.4 | **2.16, 1.25, 1.39; 2.2 to 3.4** |
| `coupled`, 2,048 ranks, 900 steps | Jitter everywhere | Kept tallies | 1.29, 1.18, 1.37; 1.8 to 2.3 | 0.94, 0.98, 0.72; 1.1 to 1.2 |
| | Slower calls | Kept tallies, for the relay | 1.35, 1.15, 1.28; 1.9 to 2.0 | 0.60, 0.56, 0.84; 1.0 to 1.1 |

**Sweeps in turn lost to the relay.** We found one cause by reading: a slab that a copy's holder or a backup had unpacked was swept at its first holder, which unpacked it again while all waited. It now goes back to where it was unpacked.
That mend was not timed in a release build. Two costs remain by design: the engine's pass no longer overlaps the sweeps, and a hand-over takes two round trips for half of one.

| Deleted | What it had gained | Why it went |
|---|---|---|
| The [relay](relay.md), with its scheduler and batons | The two bold rows' differences, at most | One mechanism is left, for 1,600 fewer lines with tests and documents |
| [Strips](wavefront.md) | A lag of 0.34 for ten windows, and 0.79 for 23 | A server's slab of the hour has 40 |
| [Scouts](delay-graphs.md) | Repeating noise on all of `hotspot` | Guesses take their place. By the generator's model that leaves 34 serial slabs of 300. It was not timed |

Guesses under repeating noise had needed a job of 20,000 periods. That kept them from `split` and `hotspot`, for which the same model gives 19 to 34 serial slabs, so the rule went.

## Left

- None of this has run on separate machines yet.
- Repeating noise on one node of `split`, and on all of `coupled`, remembers its phase through three quarters of the slabs, by the model. Those need the ranks near the node alone, and timetables without cuts.
- Pruned sweeps and delay graphs remain, since nothing else shortens sweeps in turn. Several servers no longer stream a run whose slabs do not fit in their memory.
- Drawn noise still costs real traces CPU time. With 64 seeds on three servers, MITgcm took 467 CPU ms for 0.6.0's 285, and LAMMPS 420 for 297, as medians of nine alternating tries. Single runs took 31 to 38 for 26 to 38.
  Each wait takes a logarithm. A bound from the integer alone would do for most, but would change what a state holds.
- Where jobs have few cuts, only one server holds a slab's windows, so the slowest machine sets the pace.
- A difference by trials caches no totals, so its first `waits` simulates all ranks.
