# What is usual, and when a step is healthy

These rules have since been replaced: see [account.md](account.md).

This replaces the rules under "What counts as a stall" in [finding-the-origin.md](finding-the-origin.md).
The search, the trials and the chain described there stay.

## The problem

Usual was the median of the 130 to 190 steps around, or the other steps of a period that was searched
for. Both forgive whatever is common. A daemon that woke every tenth step was "healthy: such a step comes
every 10 steps". With stalls in 40% of steps some period always fitted, and it was invented. A slowdown
that lasted became the median. "Always slow" looked at three ranks of one step's path, so it changed from
step to step. Seven small cases failed, and 61 of 76 variations of them; 2 of those still do.

## The design

Four statistics, each of the whole run and none of a period. `diagnose` can start from the same four.

| Statistic | From | Cost |
|---|---|---|
| The usual level of steps: the lowest group that is distinct and holds an eighth of them | the outline | none |
| Kinds: long steps of about the same length | the outline | one explanation a kind |
| What work should take: its rank's own in quiet steps, plus its peers' change in this step | tiles | some 45 tiles a piece |
| The survey: each rank's compute beside its peers' in up to 96 steps, or in 8 slices of what it repeats | tiles | 12 million events a sweep, kept |

The third does most of the work. History alone blames a rank for every heavy step, and peers alone blame
it for having the larger share. Together they leave only what changed for this rank and not for others.
That is why the first can be so eager: calling a step long no longer names anybody. A period is now an
observation about an origin's steps, and is given only if every distance is the same.

## Options that lost

- **A lower quartile as the usual level.** It fails beyond 75% of steps, and makes every second step of a
  solver long. The lowest *distinct group* leaves an even spread alone.
- **The lowest group, always.** A solver with five iteration counts then has a usual level of its fewest,
  and 60 of 80 steps were long. Lengths cannot tell that from one, two or three stalls a step. Waits
  can: the lower level now counts only if ranks wait longer above it, or if it comes in stretches.
- **Grouping a recurring stall into one entry, ranked by its total.** Not built: a thousand writes of
  74 ms would outrank the one stall of 300 ms that was asked about, and `found` would change its meaning.
  Each origin carries its recurrence instead.
- **Naming an origin for heavy work that moves between ranks.** `hotspot` would have one in every step.
  It is not healthy either, so it has a verdict of its own, `imbalance`.
- **Slow ranks from the run's stored totals.** They are free, but start-up and one stall swamp 10%, and a
  farm's slow worker is as busy as the rest.

## How the count of wrong answers fell

The random programs of [docs/accuracy.md](../docs/accuracy.md). The rules were adjusted on all but the
last row, so these are no measure of accuracy. The generator was widened after the fourth row, and the graph and step
finder changed meanwhile too.

| After | Programs | Wrong rank | False healthy | Cannot tell |
|---|---|---|---|---|
| The old rules | 100 | 7 | 34 | 8 |
| The usual level, history with peers, and slow ranks by steps | 200 | 0 | 20 | 7 |
| The survey of other groups and of ranks without steps | 400 | 2 | 5 | 2 |
| Causes from the ranks' own work; a rank's losses as one | 1,000 | 3 | 1 | 4 |
| Roles by calls; companions by rank | 1,000 | 2 | 2 | 5 |
| Raised steps in a row; fresh seeds | 600 | 0 | 1 | 3 |

Wrong guesses on the way:

- **That a farm is a trace of one step.** Steps are found in it, and the slow or stalled worker is the one
  rank that falls out of them. Comparing totals then blamed a worker that did one task more. Only the
  length of a repetition is comparable.
- **That the path's count of events shows more work.** A slower network changes which calls bind, so it
  read as a pipeline's fill and was dropped from the list. The rank's own count of events does not move.
- **That a region's name makes ranks peers.** Coupled models share names, tables may have none, and the
  last rank of a pipeline books the same compute under another call. Ranks now also need the same calls,
  and a slow rank must compute more in all.
- **That compute is load.** Pauses between polls are longest on the ranks that wait most.
- **That a hogged rank's losses lie in its own step.** In NWChem it ran two steps ahead of the last rank.
  Losses are gathered by rank along the path, whatever their step. With time off the processor counted
  as load, 36 injections into real programs went from 30 right to 35; the last was a stop in start-up,
  which is now listed.

## From one miss in 200

The next round scored seeds in process, at 1,100 a minute on seven idle cores, and kept every seed that was
ever missed as a set to run again. The first 11,800 seeds gave 61 misses, of few kinds.

| Kind | Root | Now |
|---|---|---|
| Stalls in half the steps or more are "imbalance" | The lower level counted only if waits were longer above it, but a wave outlives its step | Waits as long as the gap count too. So does a group of two or three that is too tight for chance. An overrun is imbalance only if usual steps have one like it on some rank |
| A slower network under a solver | The slow steps widened the scatter that they were measured by | Episodes: a stretch is compared with the steps outside it, and what is usual is found from those. It replaces the rule of five raised steps |
| A stall in another step group | `stalls` and `why` looked at one group. A stall of 1.2 s in a pipeline's tail was "No stalls" | The others' long steps are explained, and kept if a trial shows that they cost the run time |
| The first cause is a rank that passed the delay on | A wait has no usual path, so all its compute was "many small delays" | A cause needs its rank to have taken longer than in quiet steps |
| Clock offsets on one-way traffic | Waiting looks like a slow transfer | A rank that overran in the same step, at whatever time, makes it `undecided` |
| Start-up hides a stall in the first step | One origin a step | The first step is searched again without its origin |
| Slow ranks that share a role of two | They were each other's measure | Roles merge where one's calls are a subset of the other's |
| A throttled rank comes after slightly slow ones | It is hit in one step of seven, and so was not slow at all | Its mean loss by quarters of the run is compared with theirs |

Options that lost, and wrong guesses:

- **Testing every verdict by simulation.** Origins already are, and few misses were false origins. A false
  "healthy" has no suspect to remove: it comes from a wrong usual level, or from not looking. Trials were added
  only where a stall is claimed for another group, and for slight overruns of calls.
- **Giving a step the origin of the next one**, if that piece lay within it. Built, and it fired on none of the
  five seeds that it was for. There the judge asked about the wrong step.
- **Clamping a rank's shares at five median deviations.** A stall in one step of seven then made it always
  slow. Samples beyond the scatter are left out instead.
- **A lower threshold for slow ranks, by itself.** On four ranks, 45 of 200 clean runs named somebody. The lower
  median of four is one of them, so a quarter of all shares were exactly zero and the scatter came out too small.
  With the mean of the middle two it is 1 of 200. A rank 10% slow under 30% scatter either way is 4.5 standard
  errors in 60 steps, so it is named in 125, 152 and 119 of 200 runs on 4, 16 and 128 ranks, and no rule will find all.
- **Steps that have the same events as a usual level**, which would settle solvers at the root. Not built: the
  outline has no count of events by step, and `steps` must answer without tiles.
- **Not listing periodic steps that all ranks share.** LAMMPS rebuilds its neighbour lists so, but a checkpoint
  looks the same. They are one entry a kind.

## Time lost inside calls

A rank frozen inside an allreduce, a tie under a coarse timer and a call without records all look alike:
several ranks' calls overran together, and no edge joins them. The path ended on whichever left last, and
that rank was blamed. One rule covers all three. Calls that overran together are removed together, so a
gain is what `--remove-stall` gives back, and the origin is whoever overran *outside* MPI at that time.
Who left first was considered and not used: after a freeze the ranks leave within microseconds, in the
order of the collective's tree. With no other evidence the verdict is `undecided`.

At first that verdict took every slower network too, 7 programs in 200. A freeze happens once and is the
whole loss, while a slow network is in many calls or many steps, and that now decides.

## Cliffs

Seconds from a cold embedded server, on a shared 32-core machine at a load average of 50 to 75, so they
vary by a factor of two. "Before" has the new rules on the earlier engine, so both changes are in the gain.

| Question | Small | Ten times larger | Before, larger | Blame's part |
|---|---|---|---|---|
| `waits`, 64 ranks, 4,000 and 40,000 steps | 0.45 | 1.3 | 24 | none |
| `stalls`, pipeline of 1,024 and 10,240 ranks | 0.46 | 1.4 | 13, on the new engine | Every rank of the fill was compared with its history, from every window of the step. Now the 256 longest pieces are, from the windows that hold the rank |
| `stalls`, 512 and 5,120 ranks beside output servers | 1.0 | 1.8 | 4.8 | A step with no origin was followed back 12 million events, and is now 16 steps |
| `waits`, serial chain of 1,024 and 10,240 ranks | 1.2 | 2.5 | 6.0 | The sample lies in six places, each reached from a checkpoint |
| `waits`, one isend a step, 5,000 and 50,000 steps | 1.6 | 6.9 | 59 | Sampling 20,000 steps scanned a window for each. Caches now count carried slots: 1.5 GB, from 6.3 |

On `ocean` with 65,536 ranks and 30 steps, `why` took 0.66 s for the stalled step and 1.0 s for a healthy
one, `stalls` 1.0 s, and `waits` 0.47 s for the run and 1.8 s for eleven steps. A healthy answer is now the
dearer one, since only the survey can show that nobody is slow.

## Still open

- The rest of the isend case is the graph's: every tile carries every open request.
- Ranks of a pipeline that stall in turn are separate origins, and removing one gives back its part only.
- Ranks that hide each other in every step leave a later wait with a cause and no origin.
- A slower network is missed where it lasts for few steps of a short run, or where a solver's iterations
  vary as much (seeds 26773, 29429).
- A stall in start-up is listed only if the recorder saw its rank stopped inside a call, or it lies in work that
  the steps repeat. Otherwise it looks like reading the input.
- Recurring stalls can split a pipeline's tail into a step group. If all of that group stall, they are each
  other's measure (28631).
- Without marks, a coupled job's steps can be found as halves, one of them nearly empty (29493), and a farm's
  turns can pass for steps that hide a slow worker (32556).
- Clocks of nodes that data leaves one way only stay uncertain. The ranks' common start would bound them (25778).
