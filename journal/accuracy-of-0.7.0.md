# Accuracy of 0.7.0: seeds, commands and full counts

[The manual](../docs/accuracy.md) has the rates. This page has the samples behind them, and the command for each.

## Real programs

[Real re-runs](real-reruns.md) has the changes that were really made.

Release 0.1.0 predicted 18 delays that were then really injected into LAMMPS and an ocean model, on 4 ranks. 14 step times were within 5%, and the worst was 12% off (`benches/recorder/measure.py`).
On Score-P traces of MITgcm and LAMMPS, `waits` agrees with Scalasca 2.6 on late senders and collectives to within 0.5 us a rank.

## Random programs

A seed gives an MPI program of 4 to 600 ranks: halos, solvers, pipelines, trees, task farms, output servers or coupled models. An
executor of the judge's own runs it with and without faults, so their true cost is known. The faults are stalls, slow ranks and nodes,
more work, all ranks slowing together, a slower network and slow writes, down to 2% of a step. There are also ensembles, models that step apart, travelling loads,
early faults, slow servers and clocks that jump. For `stalls` and `why`, each job with two models or with servers is also killed in the last third of its run.

Nothing had been adjusted to seeds 148000000..148001349 and 148003000..148003549. A busy machine allowed no more. The first 600 ran before the last two changes, to the upper end of a slowdown's range and to `exclude`. [The journal](bugs/fresh-programs-are-misread.md) lists the misses, and has a larger sample of an earlier commit.

| `diagnose`, on 1,900 programs with up to three faults | Count | Aim |
|---|---|---|
| Faults that cost over 2%, with every culprit in a finding | 2,048 of 2,048 | All |
| Gains without a range that are within 10% of really making the change | 1,750 of 1,750 | 98% |
| Ranges that hold the real gain | 409 of 412 | 98% |
| The five steps that lost most, judged alone, with 70% of that cost stated | 1,262 of 1,265 | All |
| Programs with an invented finding, a rejected claim or an understated loss | 3 | None |

| `stalls` and `why`, on 1,900 programs with up to one fault | Count | Aim |
|---|---|---|
| Right | 1,873 | |
| They name a rank that has no fault of its own | 0 | None |
| A step that lost time is healthy, or no stall is listed | 1 | None |
| They name no origin where there is one, or are undecided | 26 | Under 1% |
| Programs with a rejected claim | 1 | None |

`stalls` and `why` are also asked about each trace with one disguise, such as no step marks, no regions or wrong clocks, and the worse answer counts.
An answer counts as undecided if it names the culprits only in another step group, or gives their loss as a `doubt`. Each command takes a few CPU seconds a seed, and prints every miss:

    RIPPLECAST_DIAGNOSED=A..B cargo test --release -p ripplecast-blame --test blame judged::costly -- --nocapture
    RIPPLECAST_JUDGED=A..B cargo test --release -p ripplecast-blame --test blame judged::a_block -- --nocapture

## Faults planted in real traces

A what-if plants a fault that costs 2 to 30% of a real run, and its prediction is imported as a new trace. So the cost is exact, and
the noise is the recording's own. A fault is *named* if findings on its ranks alone gain a tenth of its cost, and *priced* if they are within 25%.

Fresh seeds 148000000..148000029 gave 90 faults in three traces of MITgcm and LAMMPS, on 4 to 12 ranks. All were named. 80 (89%) were priced, against an aim of 95%, and 86 were priced or in their range.
On earlier builds, 145000000..145000029 had 84 priced and 89 held, and 144000000..144000029 had 88 named and 81 priced. The checker did not run on these. Two noisier recordings had [more misses](checking-answers.md) on an earlier build.

    python3 benches/planted.py target/release/ripplecast A..B TRACE... --checker target/release/ripplecast-judge

## Predictions

A [range](../docs/model.md#the-range-of-a-prediction) was scored once on cases that its rules had not been adjusted to.

| Cases | Single figure is off | Range holds the truth | Width |
|---|---|---|---|
| Six slower networks, in random programs 6100000..6102399 | 307 of 1,545, by over 10% | 1,531 (99.1%) | 40% of the change, as a median |
| Networks up to milliseconds slower, in 6200000..6209999 | 124 of 624 | 619 (99.2%) | 37% |
| Whether a real delay around a collective holds another rank, on 5 ranks under Open MPI and MPICH | 603 of 7,680 | 7,620 (99.2%) | A point in 74% |

The networks are simulated. Those rows leave out task farms, long pauses between polls and changes of under 50 us. On traces of LAMMPS, MITgcm and HPCC, the ranges of jitter, a slower rank and slower communication were within 3% of the change.

    RIPPLECAST_RANGED=6100000..6102399 cargo test -p ripplecast-sim --test sim range:: -- --nocapture
    benches/recorder/holds.py /tmp/holds target/release/ripplecast --ranks 5 --seed 2 --bytes 2000 100000

Programs 84000000..84001999 were scored by kind of job, with changes of any size. Half had drifting clocks. Each got a slower network, and its own delay or slow ranks if it had any.
For those the truth may lie a twentieth of the change outside the range, or that far from a figure that has none.

| Job | Change | Over 10% off | Holds | Median width, of the change |
|---|---|---|---|---|
| Plain | Network | 150 of 778 | 774 (99.5%) | 36% |
| | Delay or slow ranks | 4 of 607 | 598 (98.5%) | 0% |
| With estimated clocks | Network | 247 of 782 | 776 (99.2%) | 335% |
| | Delay or slow ranks | 17 of 602 | 592 (98.3%) | 0% |
| With pauses between polls | Network | 74 of 222 | 221 (99.5%) | 485% |
| | Delay or slow ranks | 29 of 174 | 174 | 61% |
| Task farm | Network | 108 of 212 | 212 | 1,064% |
| | Delay or slow ranks | 146 of 149 | 148 (99.3%) | 516% |

So in a task farm the single figure is mostly wrong, and only the range is to be trusted.

    RIPPLECAST_RANGED=84000000..84001999 cargo test -p ripplecast-sim --test sim leeway:: -- --nocapture

Programs 145000000..145002999 were recorded with a handicap, and a what-if removed it. The truth may again lie a twentieth of the change outside the range.

| Change | Over 10% off | Holds |
|---|---|---|
| Quicker work that overlaps large halos | 39 of 552 | 545 (99%) |
| All compute quicker | 14 of 600 | 600 |
| More bandwidth | 120 of 443 | 416 (94%) |
| One node's bandwidth mended | 82 of 393 | 389 (99%) |
| One node's latency mended | 385 of 525 | 525, with a median width of 114% |

    RIPPLECAST_RANGED=145000000..145002999 cargo test -p ripplecast-sim --test sim remedies:: -- --nocapture

Fresh programs were run again with [another program or placement](../docs/scenarios.md#another-program). Task farms and changes of under 1% are left out.
The aims, that 98% are within 10% or in a range whose median is under half the change, are missed.

| Change | Within 10% | That, or in its range | Median width, of the change |
|---|---|---|---|
| `--drop` | 160 of 178 | 177 (99%) | 33% |
| `--overlap` of exchanges | 79 of 105 | 99 (94%) | 138% |
| `--overlap` of collectives | 112 of 132 | 129 (98%) | 133% |
| `--merge` | 46 of 84 | 81 (96%) | 328% |
| `--place` | 74 of 136 | 126 (93%) | 159% |
| `--network switch=` | 183 of 296 | 288 (97%) | 80% |
| All | 654 of 931 | 900 (96.7%) | 104% |

With `progress=async`, an overlap's range is about 40% of the change, and holds for 92%.

    ./ripplecast-judge changes ./ripplecast 146000000..146000499

The manual's last table is from these:

    ./ripplecast-judge changes ./ripplecast 200000155..200000354
    ./ripplecast-judge merges ./ripplecast 2000..2199  # and 1000..1039 --real

On those seeds `progress=async` holds for 93%. Of 200 simulated and 40 real programs with marked regions, `--merge` refused just the 35 that deadlock, and warned of 15 others.

## How answers are checked

A checker that shares no code with the answers reads a run's exported rows. It sums the time that a finding states,
finds its reference again, replays its flags, pairs the messages of each chain, and looks for the record behind any cause. It
works on your traces too:

    cargo build --release -p ripplecast -p ripplecast-judge && cd target/release
    ./ripplecast-judge check ./ripplecast TRACE

It also measures what an answer denies: that steps lost under 1%, that one is healthy, that no other rank waited, or that a delay went no further.
It bounds time in calls only from above, and does not follow the critical path. It accepts every claim about 12 real traces.
