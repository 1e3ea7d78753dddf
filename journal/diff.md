# Why one run is slower than another

[Comparing jobs](../docs/diff.md) says how `diff` works now. It must price each cause by replay, in few replays,
and without reading all events again.

## What was chosen, and against what

| Question | Chosen | Rejected, and why |
|---|---|---|
| A cause's price | Replays | Subtracting profiles: it charges work that has slack, and the ranks that wait |
| What is replayed | The runs meet in the middle. What got slower is cut in the new run, and what got faster in the old one, by `--mend` | Mixing `--slow-compute` with `--mend`: the loss table is then made again for each replay |
| The form of a change | For each rank and region: a count, times a shared factor, times the rank's own | A factor for each step too, or `--balance`: both read all events |
| Causes that hide each other | The mean of two chains: all changes forward, and the five largest in reverse. Beyond ten, the rest share one replay | The Shapley value, which takes 2^n replays. Single replays, whose prices do not add up |
| Scatter between steps | What the replays leave, up to a bound, marked `~` | A replay of its own, which needs every step's factor |
| A run whose events have expired | The other run is lengthened. In `diff/tests/runs/expired.rs` that is within 0.2% of the two-sided price | Measured times alone, which remain for two expired runs |
| One node's links | The kernel decides by where a message comes from | Storing each edge's peer in the graph, which every run would pay for |

## Wrong guesses

- **The node with the slowest transfers has slow links.** That named the root of a tree. Other links must have stayed as they were.
- **The median rank is a fixed point.** Work that LAMMPS moved between ranks moved it too.
- **A load can be compared rank by rank.** Not if it travels. Coupled models then looked as if theirs did.
- **Residuals show a slower network.** The fit can leave a collective none (seeds 5000161 and 5000188).
- **More pieces are more iterations.** Larger messages, and the start-up of ranks without steps, also make more.
- **Found steps are the same loop in both runs.** Where they are not, whole runs are compared.

## The judge

`ripplecast-judge pairs BINARY 8000000..8000399` draws pairs of random programs with other noise, hosts and numbers of steps.
A change's true cost is its Shapley value in the judge's own simulator. Only the last row is strict: before it, `transfers` counted as right for a change of links.

| Version | Fresh seeds | Pairs with 90% on the right causes | Mean share | Clean pairs with no finding |
|---|---|---:|---:|---:|
| First | 120 from 100 | 70 of 92 | 91.9% | 27 of 28 |
| Later | 400 from 7000000 | 289 of 331 | 95.3% | 68 of 69 |
| Before [the wrong causes were mended](bugs/diff-wrong-cause.md) | 400 from 8000000 | 299 of 331 | 96.4% | 68 of 69 |
| The same | 400 from 9100000 | 269 of 320 | 94.2% | 79 of 80 |
| After that, and with [routes](diff-links.md) | 400 from 9100000 | 280 of 320 | 95.0% | 80 of 80 |

That missed the aim of nine pairs in ten. The weakest kind was a node's compute, with 103 of 131.
Many misses have opposite changes in one region. `diff` prices each where the other is absent, and the judge takes the mean with where it is present.
The first is what undoing a regression would gain today. The second is a job that never ran, so `diff` was not bent to it.
The judge has a second score, *apart*, in which each run's changes are made without the other's.

| Change | Seeds | Pairs that hold | Apart |
|---|---|---:|---:|
| A rank whose own change cancels its region's is in the region's replay. Before, neither had a price (9100093). Slight changes share a replay | Tuning, from 9100000 | 283 of 320 | 305 |
| More polls are taken back first, and their gain goes to the other changes. Their pauses had hidden those (9100312) | The same | 286 | 308 |
| Neither | Fresh, from 9200000 | 298 of 335 | |
| Both | The same | 301 | 315 |
| Both, and two [false links](diff-links.md) mended | Fresh, 1,000 from 9300000 | 768 of 840 | 808 |
| Two more false links mended, and the wider bound for moved work (below) | The same, so no longer fresh | 766 | 804 |

No clean pair had a finding. Not built: giving calls that another change uncovered to that change. A congested network would then raise the price of innocent compute. A note gives the other reading.

`--network node=` is within 10% of the judge in 26 of 33 programs. The misses have subcommunicators or probes, or came from a flaw in the judge (two).

## Real runs

`benches/diffs.py` records a C model on three ranks, on a machine that others were using.

| Runs | Result |
|---|---|
| First recording, before any tuning on it: 16 pairs with changes, both MPIs | 93% to 100% on the right causes |
| The same: 4 pairs with no change, or one within slack | No finding |
| The same: LAMMPS | A longer cutoff: 113 of 121 points on `compute`. The clean pair had two small findings. Another split showed the flaw of the median |
| Second recording, last version: MPICH | 98% to 99%, and no finding for clean pairs |
| The same: Open MPI and LAMMPS | 13% to 86%, and 4 to 13 findings for clean pairs. A build ran beside them and slowed the old runs by 35% to 50%, so the truth is not known |
| Third recording, with others' load at 67 to 110: Open MPI | 94% to 100%, and no finding for clean pairs |
| The same: LAMMPS, whose speed follows that load | The cutoff 75%, and the split 93%. The clean pair differed by 4.1%, and had four findings of up to 11.9% |
| Fourth recording, untuned, with others' load at 83 to 148 on 32 cores: MPICH | 89% to 99%. One clean pair had no finding, and the other had `noise` for all of its 5.5% |
| The same: Open MPI | 5% to 76%. The load took up to three quarters of a step, so the truth is not known. No finding for the clean pair, and 1.3% for the change within slack |
| The same: LAMMPS | No known change was found, and the clean pair had two findings. Its steps took ten times their usual length |
| MITgcm on 12 ranks, with a stall | Rank 7, 300.0 ms: 24.94 of the 25.19 ms a step |

On 32 virtual cores with nothing else running, and nothing tuned to the recordings:

| Runs | Pairs with 90% on the known change | Unchanged pairs with no finding |
|---|---|---|
| The model, both MPIs | 16 of 16, at 98% or more | 4 of 4 |
| LAMMPS, hypre and GROMACS, twice | 15 of 24 | 2 of 6 |
| The same, keeping the fastest of three recordings | 13 of 24 | 2 of 6 |

The largest finding was the known change in 45 of those 48. The guess was that an idle machine would settle it. But its cores are shared with other tenants:
unchanged runs differed by up to 27%, often on one rank, and `diff` states that compute. The model's work goes by the clock, so it does not feel that.
One flaw showed. Work that LAMMPS moved to rank 0 was told as faster compute on "all ranks" beside a slow rank, if the sum had changed by a tenth as much as the median. It is now a quarter.

## Speed

Two traces of 65,536 ranks and 5 or 6 steps took 3.4 s on one busy machine, in a development build. Two hours that differ in a stall took 5.6 s on 300 one-core machines, once.
With a slower region and one node's slower links, on 65,536 ranks and 5 steps, CPU seconds were 0.6 for the summaries, 0.9 to compare, 1.2 to 1.6 for both runs' routes and 0.5 to plan.
Routes read at most four windows, however long the run. Of 20 replays, 15 were for changes too slight to be listed. Those now share one: 7 replays in 0.8 s, against 2.1 to 2.6.
A replay that mends all ranks costs 2 to 6 times an ordinary one, because each tile's program is rewritten lane by lane.
From the example `run_speed`, on `ocean` with 4,096 ranks and 40 steps:

| Replay | Million events a CPU second |
|---|---:|
| `--slow-comm` | 460 |
| One region mended | 240 |
| Transfers mended | 148, and 10 when that was done event by event |
| Three clauses | 76 |
