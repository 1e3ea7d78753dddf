# Choosing between readings of a loss

**The problem.** `diagnose` had two readings of a slow rank: the table's entries, and a [turn](ranks-that-turn-slow.md) found in its cells. A rule said which overrode the other, and on plain jobs it
[picked the wrong one](bugs/turned-slow-replaces-right-findings.md). The judge missed that, since it planted only level stretches and single stalls.

**The design.** The table finds suspects, the cells give further readings, and one function chooses (`diagnose/rivals.rs`).

1. Each reading is taken off the ranks' cells. What is left should move as the sound peers' loads do, so its measure is the sum of its squared surprises under their autoregression.
2. Each run of steps in a reading costs 16, as much as a cell that just stands out. So one spell beats many fragments, and a burst of stalls beats a spell that takes time off sound steps.
3. Each suspect stays beside a turn only if it lowers that sum. The turn leaves that suspect's cells alone, and a level that it replaces is in no imbalance. So no time has two prices.
4. Under an even load, a suspect near the bar, or with frayed ends, is divided into steady segments or a ramp (`diagnose/segments.rs`). That reading goes to the same choice.

The measure is of cells and not of a replay. A replay cannot show that a reading takes too much, since other ranks then set the pace, and that was the bug.

## Options

`ripplecast-judge courses BINARY A..B` plants bursts, spells, faults that last to the end or fill most of the run, ramps, two spells, and a spell with a stall. Jobs have 8 to 32 ranks, 12 to 200 steps and 1% to 10% of scatter, and half have periodic heavy steps.
An answer is right if it names no sound rank, puts no fault's cost on the load, has its steps to within what the scatter hides, and has its cost to within a tenth or in its range.
Each row adds to the one before, on seeds 0..799.

| Option | Right of 800 |
|---|---|
| 0.6.0; 0.7.0 | 579; 396 |
| The choice by squares, segments near the bar, and sharing without faults | 710. In 37, a replaced level came back as an imbalance |
| Levels are a rival of their own, and suspects with frayed ends are read too | 768 |
| Segments join only if alike, ramps are fitted, and a stretch comes off as a share | 778 |
| Ramps are weighed step by step, and a stall says nothing of the level beneath it | 788 |
| Segments yield to a turn with more ranks, earlier turns come off the cells, and further spells are sought | 788. Before the first of these, nine of 187 faults under moving loads were newly split into several findings |

A fixed lead of 32 for a turn lost faults under drawn loads, which show in peaks more than in squares. It is now at most a quarter of what the turn could explain.

## Result

Nothing was adjusted to seeds 9000000..9001599.

| | Right | Misdated | Mispriced | Priced twice | Missed | Invented |
|---|---|---|---|---|---|---|
| 0.6.0 | 1,164 | 338 | 74 | 20 | 3 | 1 |
| 0.7.0 | 821 | 147 | 43 | 583 | 3 | 3 |
| Now | 1,571 | 23 | 3 | 0 | 2 | 1 |

Of the 29 misses, 21 have two spells. A second spell counts as misdated even if it costs under 1% and so is not listed.
**Three of all 2,400 programs were right in 0.7.0 and are wrong now,** and none that was right in 0.6.0. Seed 9000460 was slow "throughout" for steps 10..95 of 100, at 9% of scatter, which is [mended](bugs/one-fault-is-told-as-another.md). Seed 118 loses a second spell that costs about 1%. In 206 one rank of a node gets a false level.
The four misses among the test's seeds 0..199 are its expected failures: it fails if one of them comes right, or goes wrong in another way.

Under moving loads (`RIPPLECAST_TURNED=300000..300239`, which guided one change), 0.7.0 missed, misdated or mispriced 13 of 187 costly faults. Before the last two changes of the last row, it was 10, all among those 13.

## What the judge did not plant

Its faults slow all of a step's work, and leave several sound steps. Two other kinds went wrong. A tester (a model) that had not written the code showed both.

**A spell in some regions was priced up to two thirds too low.** Where ranks have steady loads of their own, a turn often replaces the table's finding, and it then took one share off all regions.
What comes off a sound region gains nothing before a halo or a sum. A test of excerpts showed it first: 162 ms, for an excess of 472 ms in one region of five.
Now `diagnose/rises.rs` holds each region to the rank's pace in it, and the share comes off those that rose. That was done before only under an even load, and for one region.
Regions that rose by different shares still get one. The turn's ranks are read over all of the cells' steps, and not only over the turn's.
Its test is `courses::a_spell_under_an_uneven_load_is_mended_in_the_regions_that_have_it`, where 9 of 18 jobs failed before.

**A fault that spared one or two steps had two or three prices,** as in 0.7.0: 939 + 238 + 24 ms for 943. A change point must leave eight other steps, so most of those were slow too.
The sound ones pulled their mean down, which looked like a small turn on top of the rank's level. Now, if all of a turn's ranks are heavy, their median step must rise by half as much as the turn says.
Asking that of any heavy rank lost a turn under a moving load (seed 1), whose medians say little.
The finding that remains has the right price, but may say "throughout".
Its test is `courses::a_fault_that_spares_a_few_steps_has_one_price`, where 4 of 28 jobs failed before.

## Cost

It was not timed. A run without a doubtful suspect reads no more than before. With one, the server that answers reads all steps of the shards that hold those suspects' ranks and 32 peers, or twice as many peers as those ranks.
That is one more reading on the serial chain, and a shorter one for each reading that is chosen. As a prediction for 300 machines: a slow node costs one or two shards' programs, about what each server reads for the table, now fetched by one.
A doubtful suspect on ranks of many shards costs that many times as much.
