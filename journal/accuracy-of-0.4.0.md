# Accuracy as release 0.4.0 stated it

This was the manual's page. It has the long methods, and the figures of releases up to 0.4.0, which is "this release" below.
[checking-answers.md](checking-answers.md) says how the scores changed afterwards.

[Faults planted in real traces](#faults-planted-in-real-traces) are the best guide to `diagnose`, and
[random programs](#is-the-right-rank-named) to `stalls` and `why`. Neither meets its aim.
Figures are this release's, unless they are marked as an earlier one's. Those need programs, recordings or quiet cores that were not at hand.

## Is the right rank named?

Faults were planted in [random programs](#random-programs), and `stalls` and `why` were asked about them with default
settings, through the library. One program in ten has no fault. Some misses in the first two blocks of seeds have been mended. Nothing was adjusted to the third, so it is the best guide.

| Seeds | Faults | Programs | Wrong rank | False "healthy" | Cannot tell |
|---|---|---|---|---|---|
| 2100000..2101999 | Large: a quarter of a step or more | 986 | 0 | 0 | 1 (0.1%) |
| | Small: down to 2% of a step | 1,014 | **1** | **2** | 11 (1.1%) |
| 7000000..7002999 | Large | 1,515 | 0 | 0 | 7 (0.5%) |
| | Small | 1,485 | 0 | 0 | 17 (1.1%) |
| 9500000..9501999 | Large | 1,011 | **1** | **1** | 3 (0.3%) |
| | Small | 989 | 0 | **3** | 8 (0.8%) |

The aim is no wrong rank, no false "healthy", and "cannot tell" under 5%. It misses the first two: about one new program in 400
gets a wrong answer. Of 2,000 large faults asked about through the binary, in seeds 200000..201999, 8 got "cannot tell", and one a false "healthy" that is now mended. That count predates the last changes of this release.

```sh
RIPPLECAST_JUDGED=2100000..2101999 cargo test --release -p ripplecast-blame --test blame judged::a_block -- --nocapture
cargo build --release -p ripplecast -p ripplecast-judge && cd target/release
./ripplecast-judge simulated ./ripplecast 200000..201999     # through the binary
./ripplecast-judge real ./ripplecast 300000..300039          # under Open MPI and MPICH
```

The table is the first command's. Each prints every answer that was not right, and fails if the aim is missed.
`ripplecast-judge show SEED FOLDER` writes a seed's tables. The test suite runs a block of seeds and those that were
mended under the executor, and one under each MPI. It runs the seeds below as expected failures.
The third block's misses are not among them, and are not traced: 9500617 (a wrong rank), 9500493, 9500637, 9501295 and 9501925.

| Known miss, in these seeds or others | Seed |
|---|---|
| A coupled job's heavier model is called slow, where the lighter one fills just half of a node | 9000920 |
| Without regions, four ranks of a coupled job's heavier model are called slow after one that is 3% slower | 2100799 |
| Without marks, three clean ranks are named for the first step | 9001429 |
| Without marks, a loss of under 3% of a step is healthy | 2100117, 2101925 |
| In a coupled job, the step in which one model waits is healthy, and the one before has the other's stall | 9000598 |
| `stalls` leaves out a small stall in the first step, though `why` names its rank | 9001536 |

### What counts

`stalls` is asked once, and `why` about up to three steps that the fault hit. Without plain marks, those
are the steps that cover the stay in a region that grew most. Those that cover the longest stay are asked about
too, and may be healthy but must name no wrong rank. For a planted stall, `why` is
also asked about the wait that grew most, which under a real MPI is the run's longest call.
A trace counts as its worst answer.

| Outcome | When |
|---|---|
| Wrong rank | Another rank than the culprit, or a transfer, is the origin, the first cause, or always slow; `stalls` lists one; the origin has too many companions; or the candidates leave the culprit out |
| False "healthy" | `stalls` lists nothing, or `why` says `healthy` or `imbalance` of a step that was hit |
| Cannot tell | Lost time is admitted and no rank is named, or a command fails |

- A slower network must be a `transfer` origin or have no origin. With no fault, no rank may be blamed.
- Output servers, masters and ranks that pause 100 us or more between polls really do cause small delays,
  so `stalls` may list them after the culprit. On a real machine it may list any rank after the culprit.
- A group that has more work by design may be called slow, and a start-up may be named. Neither makes an
  answer right.

### Random programs

The generator and its executor share no code with the graph, the engine or [the patterns](../crates/synth/README.md).

| Drawn by seed | From |
|---|---|
| Shape | Halos, a solver with varying iterations, a pipeline, a tree, a task farm, output servers, coupled groups, rows and columns |
| Size | 4 to 600 ranks, 6 to 400 steps, messages of 8 bytes to 1 MiB |
| Calls | Standard, synchronous, buffered and persistent sends; wildcards and cancels; polling with pauses and back-off; plain and matched probes; sparse `Alltoallv`; nine collectives, blocking or not; fences, collective writes and inter-communicators |
| Fault | A stall of a rank or node: once, periodic, scattered or lasting. One to three ranks slower by 10% or more. A slower network for some steps. None, in one program of ten |

The truth comes from running the program with and without the fault. A fault is doubled until it costs enough.
From seed 1,000,000 on, half the programs get a small fault; the others get a large one.

| | Large | Small |
|---|---|---|
| The run loses at least | 1 ms | 10 us |
| A hit step loses at least | A quarter of a usual step | 2% of it |
| A slow rank, or any fault in a farm, costs | 5% of the run | 2% |
| A slow rank is slower by at least | 10% | 3%, and one and a half times the scatter of its blocks |
| Stalls in a farm come | Once | Also periodically, scattered or for a stretch |

A hit step must also lose three times what any step varies by itself. A small stall in a solver need not, since more
iterations on all ranks look nothing like it. Under Open MPI 4.1 and MPICH 4.0, programs have 4 to 6 ranks, a stall is
300 ms or more, and a slow rank takes three times as long or more.

Each simulated trace is asked about again in one disguise, and both must be right. A disguise *changes*
an answer if the outcome differs, or a gain moves by over 5%. These figures are of seeds 200000..201999:

| Disguise | Changed, of 250 |
|---|---|
| Renumbered ranks, an idle extra rank, or clock offsets of up to 1 s between nodes | 0 each |
| Such offsets with drift of up to 50 ppm | 2 |
| A timer of 1 us | 1 |
| No step marks | 1. The steps were counted to within two in 221 of the 225 that have steps |
| No compute rows | 3 |
| No regions | 5 |

`cargo test -p ripplecast-blame windows_and_shards` holds answers to the same words under other window
and shard sizes. `RIPPLECAST_TEST_SEEDS` sets its number of programs.

Predictions from the clean run are compared with really running the fault. Errors are shares of the
true *change*. Farms are left out, since a replay does not deal tasks anew. The two rows under a real MPI are release 0.2.0's.

| Scenario | Predictions | Median error | 90th percentile | Worst | Over 10% |
|---|---|---|---|---|---|
| `--delay` | 1,024 | 0.00% | 0.1% | 24% | 1 |
| `--remove-stall` | 538 | 0.00% | 0.1% | 4% | 0 |
| `--slow-compute` | 323 | 0.01% | 0.5% | 39% | 1 |
| `--network` | 121 | 0.21% | **43%** | **100%** | **23** |
| Any, with pauses of 100 us or more in polling | 177 | 0.21% | 11% | 99% | 20 |
| `--delay`, under a real MPI | 17 | 0.18% | 2.9% | 18% | 1 |
| `--slow-compute`, under a real MPI | 6 | 0.81% | 1.6% | 2% | 0 |

The executor's rows are of seeds 200000..201999. `--network` is the weak one: a job with only collectives,
one size of message, or transfers that hide behind compute does not show its costs. Its 23 misses are all
among the 78 answers that say so, and the other 43 are within 10%. So each answer also has a range, and
the model says how often that holds the truth. Long pauses make a wait
end at the next poll, which a replay does not redo.

In an earlier release, under Open MPI over TCP between four network namespaces, `bandwidth=50%` predicted LAMMPS at 200 Mbit/s
from recordings at 400: 9.40 ms a step for a true 8.65, from 5.37. That is 23% too much of the change.
Figures are medians of `benches/recorder/measure.py BINARY bandwidth 9`, on a 32-core machine at a load of
80. A change of latency has not been checked on a real network.

### Injections

GROMACS 2022.5, LAMMPS, NWChem 7.0, PETSc 3.18 and Quantum ESPRESSO 6.7, from Debian 12, ran for a few
seconds on 4 pinned ranks under Open MPI, with no marks. Each program got each fault five times.

| Fault | One rank |
|---|---|
| Stopped | Gets `SIGSTOP` for 0.8 to 1.6 s, wherever it is |
| Hog | Shares its core with eight busy processes for 1.5 to 2.5 s |
| Throttled | Is stopped for 30 ms of every 50 throughout, or eight times for 150 ms of every 200 |
| Output | Writes and syncs a file for 200 to 300 ms, after every 400 to 700 ms |

The 32-core virtual machine was busy with other work. A recording was made again, before anything was
asked, unless the fault took three times what any other rank lost in the run queue. That was never
needed, since the four cores were kept for the ranks.

These figures are release 0.2.0's. It was right about all of 100 injections to which nothing was adjusted, and named a
wrong rank in 1 of 100 others, where the busy machine had really preempted that rank. Earlier rules named a wrong rank in 2
of 40 random programs under a real MPI. [The journal](judging-answers.md) has every block.

```sh
python3 benches/injections/inject.py record target/release/ripplecast /tmp/injected 310000..310099 0..3
python3 benches/injections/inject.py score target/release/ripplecast /tmp/injected
```

## Faults planted in real traces

A scenario plants a fault in a real trace, and its prediction is exported and imported as a new trace. So the
fault's cost is exact, and the noise is the recording's own.

```sh
python3 benches/injections/undisturbed.py target/release/ripplecast /tmp/real 0..5 meep gromacs petsc
python3 benches/planted.py target/release/ripplecast 9000..9050 /tmp/real/{meep,gromacs,petsc}
```

Each seed gives one fault in each trace. The command prints every miss with the commands that repeat it, and fails
unless 95% are priced and nothing else is missed. Each fault costs over 2% of the run. The columns count misses of the checks below.

These are seeds 9000..9050 in four Score-P traces of one node, on which blame was adjusted. MITgcm's steps are `forward_step_`.

| Trace | Faults | Not named | Not priced | A hit step is healthy | Not in `lost_ns` | Not explained | Not agreed |
|---|---|---|---|---|---|---|---|
| MITgcm, 12 ranks | 51 | 0 | 1 | 0 | 2 | 0 | 1 |
| The same with a 300 ms stall | 51 | 0 | 1 | 0 | 0 | 0 | 0 |
| LAMMPS melt, 8 ranks | 51 | 0 | 3 | 0 | 5 | 0 | 0 |
| LAMMPS melt, 4 ranks, three of which are slow anyway | 51 | 2 | 6 | 0 | 4 | 1 | 1 |
| **All** | 204 | 2 | 11 | 0 | 11 | 1 | 2 |
| All, in seeds 31000..31050, to which nothing was adjusted | 204 | 2 | 11 | 1 | 16 | 1 | 1 |

So 99% are named and 94.6% priced, against aims of all and 95%. [The journal](bugs/unsteady-peer-hides-a-fault.md) compares that with release 0.3.0.
The two stalls of the first seeds that are in no finding gain 0.1 and 0.2% of the run, which is under the bar for one.

Recordings that nothing was adjusted on were last scored in **release 0.3.0**, with seeds 9000..9050 (FD4: 9000..9029). Blame was adjusted on other steps of FD4,
and on other solvers of OpenFOAM. [The journal](planted-faults.md) has every miss.

| Trace | Faults | Not named | Not priced | A hit step is healthy | Not in `lost_ns` | Not explained |
|---|---|---|---|---|---|---|
| ABINIT | 51 | 0 | 2 | 0 | 17 | 0 |
| Elk | 51 | 5 | 8 | 0 | 8 | 0 |
| Gerris | 51 | 0 | 3 | 0 | 6 | 0 |
| GPAW | 51 | 0 | 1 | 0 | 9 | 0 |
| OpenFOAM's interFoam | 51 | 0 | 1 | 0 | 5 | 0 |
| LIGGGHTS | 51 | 1 | 5 | 0 | 7 | 4 |
| FD4's steps 170..189 | 30 | 0 | 2 | 0 | 1 | 0 |
| **All** | 336 | 6 | 22 | 0 | 53 | 4 |

| Fault | Faults | Not named | Not priced | A hit step is healthy | Not in `lost_ns` | Not explained |
|---|---|---|---|---|---|---|
| One-off | 72 | 0 | 0 | 0 | 2 | 0 |
| Recurring | 66 | 2 | 4 | 0 | 12 | 0 |
| For a stretch | 66 | 0 | 3 | 0 | 16 | 2 |
| Lasting | 66 | 4 | 11 | 0 | 22 | 2 |
| A shared core | 32 | 0 | 3 | 0 | 1 | 0 |
| A slower network | 34 | 0 | 1 | 0 | 0 | 0 |

So 98% were named and 93% priced, and `lost_ns` followed 84%.

FD4 has 1,024 ranks on 468 nodes, and supplies all faults of a node. The others have 6 ranks on one node of a busy virtual machine. With no
fault planted, their `lost_ns` is 35 to 61% of the run, mostly on ranks that compute longer than their peers. None had ranks blamed for
more than they lost. None has a server, so slow servers were not scored.

- **A fault on a rank that is slow anyway can vanish into that rank's finding.** All six that were not named hit such a rank.
- **Where several ranks are slow, a price can be far off.** Half of the prices that miss are of lasting faults. Another 16 in the six recordings pass only
  because the check allows for what those ranks lost before.
- **`lost_ns` can fall when a fault is added,** as it did for 8. It also moves when a fault tips another rank over the bar for "slow throughout".
- **Findings depend on the steps.** Those found are the program's in four of the six, to within one. GPAW has 59 for 8, and Gerris 496 for 120.
  With the true count from `restep`, the same ranks lead, but smaller findings change and `lost_ns` moves by up to 7%.

In other steps of FD4, hundreds of ranks that were 17 to 26% slower lay within the spread of the loads. Such ranks are found as an `imbalance`, which
may name other ranks, and are not in `lost_ns`.

| Fault | Planted with |
|---|---|
| One-off; recurring, at a period or scattered | `--delay`, in a step's first block or in some region |
| For a stretch; lasting, throughout or from a step on | `--slow-compute` |
| A shared core | `--jitter` on one rank, with a share of 20% or more and detours of 1 to 10 ms |
| A slow server | `--slow-compute` on one or all of the ranks outside the main step group |
| A slower network | `--slow-comm` for a stretch or from a step on; `--network` throughout, on several nodes |

The first two rows hit one rank, a node, or up to 45% of the ranks. A fault grows until it costs a drawn share of the
run, from 2 to 30%. One that slows its ranks throughout also grows until the heaviest of them computes 15% longer than
any other, since the trace cannot tell less from more work. A server need not.

A recording has faults of its own, so each check is of what the planted one added:

| Check | Holds if |
|---|---|
| Named | Findings at its time, that name some of its ranks and no other, gain a tenth of its cost. For a network, they are `communication` with steps |
| Priced | One of those, or all together, are within 25% of the cost, plus whatever was found on those ranks before |
| Shown by `why` | None of five hit steps, from the least hit to the most, is `healthy`. A hit step lost 2% of its length, and half of what the fault's steps lost on average |
| In `lost_ns` | It grows by the cost, within 25% |
| Explained | `unexplained_ns` grows by under a quarter of the cost |
| Agreed | If the first entry of `stalls` has an origin, a finding has its rank and step |
| Clean | With no fault planted, no finding gains a quarter more than its ranks lost in its steps |

A network that is slower throughout is ordinary communication, and so is only named and priced. For the last check,
losses are summed from the exported rows: compute beyond the quicker peers', region by region, and time off the
processor or in calls that no late partner explains. That bounds a single stall closely. Over a whole run it also
sums a rank's scatter, which came to between 2.5 and 21% of the run, so a small false finding of that length passes.

## Diagnosis

[`diagnose`](../docs/diagnose.md) is scored on the judge's random programs with seeds 40000 to 40599, a few of whose misses
have been mended. 100 have no fault, and 500 have one to three: stalls that come once, at a period, at
random or for a stretch, slow ranks, and a slower network for a stretch. A fault's cost comes from
executing the program without it. It counts if that is over 2% of the run, and is *found* if one
finding names all its ranks. A finding that covers several faults is compared with removing those together.

    RIPPLECAST_DIAGNOSED=40000..40599 cargo test --release -p ripplecast-blame --test blame diagnosed::costly -- --nocapture

| Faults that cost over 2% | In all | Found, gain within 10% | Found, gain further off | Missed |
|---|---|---|---|---|
| Stalls and slow ranks | 599 | 578 | 15 | 6 |
| A slower network for a stretch | 36 | 34 | 2 | 0 |
| Any, in a task farm | 29 | 25 | 4 | 0 |

None of the 100 clean jobs had a fault reported, and no other job one on innocent ranks alone. Every finding's gain was exactly
what its scenario gave back. The command prints each miss. The test suite runs these as expected failures, and seven seeds whose prices are off:

| Missed | Seed |
|---|---|
| One rank has two faults at once, and so a finding apart from the ranks that have one | 40211, 40540 |
| `stalls` names the ranks, but the job polls, and a replay gives little back | 40468, 40519 |
| One of two peers stalls in most steps, in two ways, which pass for its load | 40587 |

The command fails on these seeds, since it allows a price to be further off only beside a slower network, and no miss.

On `mitgcm-12-stall` the first finding is rank 7 in step 8, with 299.2 ms of the planted 300 ms.

## Generated patterns

[The generator](../crates/synth/README.md) can run a disturbed program itself, with cost code of its own. Each
figure here compares that run with what Ripplecast predicts from the *undisturbed* trace, using
anchored costs and the network that it fitted. They test matching, fitting, anchoring and the engine.
They do not test the model against real hardware: the generator's machine is close to LogGPS and has
no contention.

```sh
ACCURACY_RANKS=2048 ACCURACY_SEEDS=64 cargo test --release -p ripplecast-synth accuracy -- --nocapture
```

Without the two settings, the same tests run on 96 ranks and 16 seeds as part of the test suite.
Traces have 32 ranks a node and 20 steps (`solver` 6, `split` 12). No figure depends on the machine.
The test suite holds the smaller size to the aims.

### No change, and stalls

An empty scenario gives back the end of every event to the nanosecond, on all five patterns.

`--delay` is compared with the trace generated with that `--stall`, for 12 cases a pattern: 300 ms,
2 ms, and both of those together with 450 ms on another rank. The largest error in any step's end:

| Ranks | `ocean` | `solver` | `split` | `coupled` | `hotspot` |
|---|---|---|---|---|---|
| 96 | 101 ns | 68 ns | 105 ns | 105 ns | 70 ns |
| 2,048 | 35 ns | 29 ns | 680 ns | 156 ns | 36 ns |

The errors come from the fitted costs, so the two digests differ.

### Lasting changes

The error of the predicted *change* in run time, on 96 ranks and on 2,048. The aim is 1%.

| Scenario | `ocean` | `solver` | `split` | `coupled` | `hotspot` |
|---|---|---|---|---|---|
| `--slow-compute rank=17,by=50%` | 0.00%, 0.00% | -0.12%, -0.15% | -0.03%, -0.03% | 0.00%, 0.00% | 0.00%, 0.00% |
| `--slow-comm region=halo,by=20%` | +0.16%, +0.14% | +0.19%, +0.15% | +0.45%, +0.53% | +0.23%, +0.16% | +0.28%, +0.18% |
| `--network latency=+1us` | 0.00%, 0.00% | +0.01%, 0.00% | +0.06%, +0.14% | 0.00%, 0.00% | +0.09%, +0.03% |
| `--network bandwidth=50%` | **-1.05%**, +0.03% | -0.09%, -0.30% | +0.18%, +0.09% | -0.16%, -0.10% | +0.26%, +0.19% |

On a ring of rendezvous messages with one rank a node, all four are within 0.01%.

The one miss is 5 ns of a 0.5 µs change: an edge changes by whole nanoseconds, and LogGP does not charge
the first of an allreduce's 16 bytes. The test holds that case to 2%.

### Jitter

`--jitter node=0,share=2%` with detours of 1 ms, against a reference whose noise runs on one unbroken
clock. The two sides draw different detours, so each figure is the mean of 64 seeds. The aim is 2% of
the run time.

| Pattern | Ranks, steps | Reference | Predicted | Error in run time |
|---|---|---|---|---|
| `ocean` | 48, 30 | +3.33% | +3.31% | -0.02% |
| `solver` | 32, 60 | +60.4% | +60.2% | -0.11% |
| `split` | 48, 20 | +67.0% | +66.3% | -0.41% |
| `coupled` | 48, 48 | +7.16% | +7.14% | -0.02% |
| `hotspot` | 48, 48 | +6.46% | +6.37% | -0.09% |

### Idle waves

Afzal, Hager and Wellein ("Propagation and Decay of Injected One-Off Delays on Clusters", 2019) model
the speed at which a one-off delay travels through a noise-free program as σ·d / (T_exec + T_comm)
ranks a second. Here d is the distance to the furthest partner, the divisor is the length of a step,
and σ is 2 for rendezvous messages in both directions and otherwise 1. That formula is given from
memory, since only the paper's abstract could be opened.

A 20 ms `--delay` on a ring of 64 ranks with d = 1 reaches exactly this many new ranks in each of the
next ten steps:

| Pattern | Messages | σ | Downstream | Upstream |
|---|---|---|---|---|
| `ring-one-way` | Eager, one way | 1 | 1 | 0 |
| `ring-one-way-rendezvous` | Rendezvous, one way | 1 | 1 | 1 |
| `ring` | Eager, both ways | 1 | 1 | 1 |
| `ring-rendezvous` | Rendezvous, both ways | 2 | 2 | 2 |

These rings wait for each direction in turn. Ripplecast follows the dependencies in the trace and has
no rule for σ, so a ring that waits for both directions in one call would get σ = 1.

## Origins of seeded stalls

200 generated traces, 40 of each pattern, on 64 to 4,096 ranks with the smaller sizes more common.
Each has a stall of 20 to 319 ms and up to three decoys: a start-up ten times as long, a stall 2.5
times as long one or two steps before, and one of 60% in the same step. The generator runs the program
without the stall to find the step, and the wait, that it lengthened most. `why` is asked about both.

```sh
RIPPLECAST_STALLS=200 cargo test --release -p ripplecast-blame seeded -- --nocapture
```

| Answer | About the step | About the wait |
|---|---|---|
| The stall, with a chain that ends at it | 185 | 196 |
| A decoy, which hid the stall so that removing the stall gave nothing back | 9 | 0 |
| No origin, and the stall cost under 1 ms or 1% | 6 | 4 |
| No origin, though the stall cost time | 0 | 0 |
| A wrong rank | 0 | 0 |

These seeds are not fresh. The test suite runs the first 15 on 64 ranks, and seed 188.

No step of the undisturbed MITgcm run or of the 8-rank LAMMPS run has an origin,
and all 8 buffer flushes of the 4-rank LAMMPS run are blamed on the tracer.

## Waiting, against Scalasca

`waits` on real Score-P traces, against Scalasca 2.6's totals for the same archives, start-up included.
Each cell gives our total over all ranks, then Scalasca's, in milliseconds. `collective_ns` is set
against the sum of Scalasca's Wait at N x N, Wait at Barrier, Late Broadcast and Early Reduce.

| Trace | Late sender | Collectives | Late receiver |
|---|---|---|---|
| MITgcm, 12 ranks | 149.376 / 149.376 | 77.802 / 77.802 | 1.73 / 3.51 |
| The same with a 300 ms stall | 2,539.907 / 2,539.909 | 984.718 / 984.718 | 2.53 / 4.21 |
| LAMMPS melt, 8 ranks | 6.737 / 6.738 | 8.475 / 8.475 | 109.8 / 110.2 |
| LAMMPS melt, 4 ranks | 9.725 / 9.725 | 11.703 / 11.703 | 765.7 / 765.7 |
| HPCC, 4 ranks | 80.989 / 70.604 | 23.094 / 23.094 | 13.4 / 0.8 |
| SST/macro's coverage test, 10 ranks | 239.420 / 239.420 | 39.886 / 39.886 | 0.51 / 0.36 |

On the MITgcm and LAMMPS traces, late sender agrees within 0.5 µs on every rank, and so do the
collectives. `cargo test -p ripplecast real_traces` holds both, and `nxn_ns`, to
1% a rank on the first three. The differences are of definition:

- **Scans.** The wait for lower ranks is in none of those four sums, so it is `scan_ns`. The one `MPI_Scan` of
  the 8-rank LAMMPS run has up to 16 µs a rank.
- **Polling and probes.** We count a loop of failed tests, and a blocking probe, as waiting for the
  message. Over HPCC's other calls, the late-sender definition gives Scalasca's 70.604 ms.
- **Late receivers.** On MITgcm, Scalasca's figure is the time in every send's wait until its receive
  was posted (3.505 ms when recomputed so), even for messages of 256 bytes. We count only sends that
  needed the receiver. On HPCC its figure is that of `MPI_Send` alone, and we count `MPI_Sendrecv` too.

## Model costs, against LogGOPSim

Generated traces of 64 ranks, one a node, 10 steps and seed 5 were exported with `--format goal` and
replayed by LogGOPSim, and run with `--costs model`. Each cell gives LogGOPSim's total time and then
ours, in milliseconds, with L = 2,500 ns and S = 65,535 bytes. Ours are release 0.2.0's.

| Pattern | o = 1,500, g = 1,000, G = 6 ns | G = 0 | o = g = G = 0 |
|---|---|---|---|
| `ocean` | 4,261.7 / 4,235.2 (-0.6%) | 4,219.0 / 4,219.1 | 4,218.3 / 4,218.4 |
| `solver` | 129.2 / 115.4 (-11%) | 111.3 / 106.4 | 77.0 / 77.5 |
| `split` | 454.4 / 362.5 (-20%) | 238.7 / 236.2 | 224.9 / 224.9 |

With latency alone the two agree within 0.7%, so they replay the same dependencies. Most of the rest
comes with G. LogGOPSim charges a message's bytes to the receiver's processor, so that messages which
arrive together are taken in one after another.

Replayed from their exports, an 8-byte ping-pong takes 11,084 ns in LogGOPSim, and an 8-byte allreduce
on 8 ranks 16,626 ns.

## Real programs

These figures are those of release 0.1.0. Each case alternates 15 undisturbed recordings with 15 in which a delay is really injected: a rank
spins once, or before each call in proportion to its compute, or a timer interrupts it for 1 ms at
random. The prediction comes from the undisturbed recording alone, and the measured figure is the
program's own timer. Figures are milliseconds a step, as median (quartiles), and the error is between
the medians.

```sh
benches/recorder/measure.py target/release/ripplecast ocean    # or lammps, or tcp
```

All have 4 pinned ranks under Open MPI 4.1, on a 32-core EPYC virtual machine that was busy with other
work (load 70 to 140). Its cores' speeds differed by up to 1.5 times within one run, so the scatter is
wide, and these cases cannot resolve an error of a few percent.

**The Fortran example**, shared memory, 60 steps of 128 x 128 cells a rank:

| Injected | Undisturbed | Predicted | Measured | Error | `why` names the rank |
|---|---|---|---|---|---|
| 300 ms stall on rank 2 | 4.67 (4.55 to 5.03) | 9.67 (9.55 to 10.03) | 9.66 (9.39 to 10.07) | +0.1% | 15 of 15 |
| Rank 1 computes 20% slower | 4.90 (4.46 to 5.08) | 5.14 (4.64 to 5.38) | 4.64 (4.49 to 5.06) | +10.7% | 1 of 15 |
| Rank 1 computes 100% slower | 4.90 (4.67 to 5.23) | 6.76 (5.75 to 8.44) | 6.89 (5.77 to 9.05) | -1.9% | 15 of 15 |
| 10% jitter on rank 3 | 5.09 (4.36 to 5.45) | 5.49 (4.69 to 5.95) | 5.70 (4.73 to 6.10) | -3.7% | 10 of 15 |
| 2% jitter on all | 5.22 (4.92 to 5.98) | 5.68 (5.20 to 6.42) | 5.87 (5.63 to 6.60) | -3.2% | none to name |
| 10% jitter on all | 4.84 (4.15 to 5.09) | 7.06 (6.00 to 7.29) | 6.84 (6.08 to 7.14) | +3.3% | none to name |

**LAMMPS**, shared memory, 200 steps of 6,912 atoms, with steps found from the calls:

| Injected | Undisturbed | Predicted | Measured | Error | `why` names the rank |
|---|---|---|---|---|---|
| 300 ms stall on rank 2 | 1.57 (1.52 to 1.62) | 3.07 (3.02 to 3.12) | 3.05 (3.01 to 3.09) | +0.6% | 15 of 15 |
| Rank 1 computes 20% slower | 1.91 (1.77 to 1.97) | 1.95 (1.87 to 2.01) | 1.91 (1.80 to 1.96) | +1.9% | 3 of 15 |
| Rank 1 computes 100% slower | 1.82 (1.67 to 1.92) | 2.12 (2.08 to 2.67) | 2.07 (2.05 to 2.82) | +2.6% | 15 of 15 |
| 10% jitter on rank 3 | 1.66 (1.59 to 1.71) | 1.77 (1.73 to 1.90) | 1.80 (1.70 to 1.84) | -1.5% | 11 of 15 |
| 2% jitter on all | 1.72 (1.64 to 1.80) | 1.80 (1.74 to 1.91) | 1.83 (1.82 to 1.99) | -2.0% | none to name |
| 10% jitter on all | 1.65 (1.61 to 1.70) | 2.19 (2.08 to 2.25) | 2.32 (2.21 to 2.34) | -5.3% | none to name |

**The Fortran example over TCP** between four network namespaces, whose clocks are 1,000 s apart:

| Injected | Undisturbed | Predicted | Measured | Error | `why` names the rank |
|---|---|---|---|---|---|
| 300 ms stall on rank 2 | 7.16 (6.20 to 7.83) | 12.16 (11.20 to 12.82) | 11.66 (11.29 to 12.13) | +4.3% | 15 of 15 |
| Rank 1 computes 20% slower | 7.11 (7.05 to 7.24) | 7.17 (7.09 to 7.53) | 7.31 (7.08 to 7.45) | -1.9% | 1 of 15 |
| Rank 1 computes 100% slower | 7.10 (6.84 to 7.39) | 9.42 (8.29 to 11.03) | 10.07 (9.02 to 11.10) | -6.5% | 13 of 15 |
| 10% jitter on rank 3 | 11.17 (7.94 to 13.01) | 12.10 (8.68 to 14.11) | 10.79 (8.72 to 14.17) | +12.1% | 8 of 15 |
| 2% jitter on all | 7.61 (7.20 to 8.40) | 8.19 (7.71 to 8.95) | 8.35 (7.74 to 9.31) | -2.0% | none to name |
| 10% jitter on all | 11.44 (7.83 to 13.83) | 15.25 (11.37 to 18.06) | 15.90 (12.81 to 18.65) | -4.1% | none to name |

Of the 18 predictions, 14 are within 5%, and two more are within the measured quartiles. Two miss:

- The example with a 20% slower rank, by +10.7%. Its disturbed runs were faster than its undisturbed
  ones, which only the machine can explain.
- LAMMPS with 10% jitter on all ranks, by -5.3%. We have not found the cause.

For a stall, `why` is asked about the longest step. Otherwise it is asked about five steps, the middle
ones for a slow rank and the longest for jitter, and its most frequent answer counts. It named all 45
stalls, and the rank that was twice as slow in 43 runs of 45. It missed the injected rank often in the
two weak cases, where the machine's own disturbances are larger:

- A rank that is 20% slower was named in 5 runs of 45. In 12 further runs of the example we also summed
  each rank's compute. The injected rank was really the slowest in 5, and `why` named it in those 5.
- The rank with jitter was named in 29 runs of 45. The longest steps often held a delay of about 4 ms on
  another rank, against the 1 ms that was injected.

No recording had an unmatched message. Nor did HPCC (4 ranks, 57,066 messages), or the example under
MPICH; Debian builds LAMMPS and HPCC for Open MPI only. Clock comparisons left the four namespaces
0.7 us apart at the median of 12 runs, and 13 us at worst.
