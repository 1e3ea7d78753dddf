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
| Keep the first round's results where its guess proves right | Not built. It would save a pass, but results would be computed before they are known to be safe |
| Save each trial's end in the store | Dropped before it was timed. A run's blobs lie on eight copysets, so 300 states of 0.7 MB would take about a second in each round, by calculation |
| Four short slabs for each server, as strips wanted | Dropped. It takes four times the rounds and hand-overs for the same work |
| Rounds under repeating noise | Built for long jobs, with the phase in each hash. A model of the generator gave 12 to 34 serial slabs of 300 for five cases, and no gain for one node of `split` or all of `coupled` |

## Left

- The rules for repeating noise, and for long jobs with neither noise nor collectives, rest on that model. They were not timed at the length at which they apply.
- The relay, its strips, scouts, pruned sweeps and delay graphs all remain. Noise with `shared=node`, measured files and short jobs under repeating noise have nothing faster yet.
- Without interleaved slabs, strips hardly overlap on the hour. That slows what is still relayed there, such as periodic jitter on one node of `split`. It was not timed.
- A leader that is lost in the last pass costs the time to notice, which was 1.4 s for a pause, and that pass again. That is over 2 s where a pass takes over 0.6 s. Smaller tasks in that pass, from the marks at cuts, would mend it.
- Each round waits for its slowest server. Handing each new end straight on, as a relay does, would make rounds no slower than a relay in the worst case, and could replace it.
