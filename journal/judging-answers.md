# Judging answers with random programs

## The problem

Release 0.1.0 named the right rank in 1,000 seeded stalls, and gave dozens of wrong answers on ordinary
jobs. Its test had five patterns, one kind of fault, and a generator written with the same ideas of MPI
as the graph. Each wrong answer could be mended and given a case, but cases cover only what someone
thought of.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| Where truth comes from | The pattern generator; a new executor; real runs only | A new executor, checked against times worked out by hand. Real runs give about 15 programs a minute on eight cores and the executor 180 to 350, and a busy machine hides any fault under about 100 ms. The same programs also run under two real MPIs, through one interpreter |
| What is asked | Library calls; the binary | The binary, on a cluster of three servers, so that import, steps, clocks and wording are all in the test. Window and shard sizes have no flag, so that one check calls the library |
| Faults that cost nothing | Count them as right; drop the seed; grow the fault | Grow it until it clearly costs time. Otherwise slack makes "healthy" true, and the count measures the generator |
| Injecting into real programs | Wrap MPI calls; signals from outside | Signals and real hogs. They land inside MPI calls too, which a wrapper never does. Only the writer is a wrapper, and it ends in a jump so that the recorder still sees the true caller |
| A busy machine | Accept it; drop bad results; repeat by a rule | Repeat by a rule that reads the kernel's run-queue times, before any question is asked |

## Rounds

Each round ran on the code of its moment. Rounds 1 and 2 share seeds, and the others had new ones.

| Round | Programs | Wrong rank | False healthy | Cannot tell | Most of the misses |
|---|---|---|---|---|---|
| 1 | 400 | 2 | 161 | 17 | Frequent stalls called periodic and healthy; slow ranks missing from `stalls` |
| 2 | 600 | 1 | 58 | 15 | Farms got invented steps that left the stalled worker out; a slower network |
| 3 | 800 | 3 | 2 | 4 | Clocks of nodes that meet only in fences or scans; polls that oversleep |
| 4, wider | 600 | 5 | 10 | 4 | Companions counted by piece; tables with no regions or no compute rows |
| 5 | 1,000 | 4 | 2 | 5 | Pauses between polls counted as load |
| 6 | 800 | 1 | 5 | 9 | A slower network under a solver whose iterations vary |
| First published | 2,000 | 4 | 6 | 12 | Small stalls in many steps, mostly in disguise |
| 7, seeds 10200 on, the same rules | 11,800 | 14 | 47 | 45 | The kinds in [what-is-usual.md](what-is-usual.md) |
| 8, 22000 on | 6,000 | 3 | 9 | 30 | Ranks that are each other's only peers; clocks |
| 9, 28000 on | 2,000 | 3 | 3 | 3 | Late polls; losses just under 1 ms |
| 10, 30000 on | 4,000 | 1 | 31 | 23 | Farms, to which a change of the step finder had given steps. It was taken back |
| 300000 on, through the binary | 2,000 | 1 | 0 | 15 | 301207: pauses between polls counted as a rank's delay |
| 302000 on, through the binary | about 920 | 1 | 0 | 5 | 302426: a worker with one task more than the first peer. The block was stopped there |
| 304000 on | 2,000 | 1 | 3 | 11 | 304305, 305055, 305811, 305984, since mended |
| 22000 on, the same rules | about 500 | 0 | 0 | 3 | Stopped for want of cores |
| 0 on, after the first rules for thin evidence | about 1,900 | 2 | 2 | 7 | 517, 765, 1224, 1357. The rules before missed all four too |
| 2000 on | about 900 | 0 | 1 | 4 | 2786 |
| 2600..3999 | 1,400 | 0 | 1 | 8 | 2786, which is not mended |
| 400000 on, in process | 2,000 | 0 | 0 | 12 | |
| 400000..401199, through the binary, the same rules | 1,200 | 0 | 0 | 7 | It ran at 75 a minute under load, so the whole block was scored in process |

The three fresh blocks from 300000 on gave 6 misses in about 4,900, so the rate is near 1 in 800 and no block came out clean. The misses
no longer share a few roots: each is a rule's edge, or a wrong step group. Rounds 7 to 10 and the last ran in process, without predictions. Nothing in blame shows whether a change to the
step finder breaks answers, and round 10 found that only by its size: the test suite's seeds had passed.

Round 4 added short, long and large runs, stalls of whole nodes, `why --rank`, drift, and tables of calls
alone or without regions. The share of misses nearly tripled, from 1.1% to 3.2%. So the counts hold for
the programs drawn here, and another generator will find more.

| Injections | Wrong rank | False healthy | Cannot tell | Most of the misses |
|---|---|---|---|---|
| 19 | 2 | 2 | 2 | A rank stopped inside a call; throttling in every step |
| 36 | 3 | 0 | 3 | Stalls ordered by step length and not by gain; a stop during start-up |
| 39 new | 0 | 0 | 0 | |
| 100, first published | 3 | 0 | 0 | LAMMPS throttled throughout: other ranks, which did compute longer, are called slow |
| 5 of that kind, on busy cores | 1 | 0 | 0 | Another rank's one preemption led. Mended by listing a throttled rank as slow |
| 146 on four cores of their own | 0 | 0 | 0 | |
| 100, seeds 300000 on | 2 | 0 | 0 | A stop in shut-down that nobody waited for, since mended. Another rank really lost 88 ms in the step asked about |
| 100, seeds 310000 on | 0 | 0 | 0 | |

Forty programs under a real MPI, at a load average near 100, gave two wrong ranks. In 300002 a call that ran 1 ms long
came before a rank that was three times as slow, which is mended. In 300034 another rank was really preempted.

Only a real MPI showed one fault: under MPICH the root of a small broadcast ran 13 turns ahead of a stalled
member and was then held by full buffers. The executor's buffers have no limit.

## Thin evidence

"Cannot tell" stood at 0.6% and may reach 5%, so the last misses were met by doubting more, and not by moving
thresholds. It stayed at 0.6%.

| Rule | Seeds |
|---|---|
| Calls on the path are compared with the quickest step's. The median fails when the network is slow for most of a run, and so did the step an eighth from the bottom | 30720, 305811 |
| Before `stalls` says none, it asks `why` about two long steps | 1357, 29429, 305984 |
| An overrun that costs a tenth of a step is not healthy if the steps are a guess, or the quickest lacks it | 765 |
| Slow transfers name their rivals: overruns on the path, slow ranks behind a poll, and recent steps under estimated clocks | 1224, 25778, 304305 |
| Coincidence with another group's compute names no origin, nor does work at another group's period | 29493, 31518 |
| In found steps, a rank that does less than its peers goes by its pace | 32556, 305055 |
| A pause between polls is no work of its rank | 517 |

The clause on the quickest step was meant for 2786, and did not mend it. Probably its clean steps count as catching
up with the first step's fill. The search for the slowest call took in compute, whose whole length passed
for unexplained. Scored again, the injections from 310000 gave 100 right, and those from 300000 missed only 300005.

## Clocks

With offsets between nodes, 12 of 300 traces came out over 2% too long, one by 24 times. Only barriers,
allreduces and messages were evidence. Counting scans, broadcasts and reductions as one-way messages, and
collectives that may be left early where their members are seen to leave together, left 2. In the one that
was examined, data goes one way into a rank with several sources. Sparse all-to-alls were meant to count
as messages, but their halves share one key and were never paired; now they are.

Ranks of one node were estimated one by one and ended up to 0.16 ms apart, which dropped edges between them.
Trying one clock a node first took the traces that were over 30 us off from 26 of 225 to 17.

## Where the judge was wrong

- It counted naming rank 0's start-up as a wrong rank in traces without marks. That delay is real, so such
  an answer is now passed over. It never makes a trace right.
- It expected two coupled groups with the same steps to be timed apart.
- Its table of calls alone kept each rank's first compute block, which then had no like in later steps.
- Open MPI 4.1 fails when disjoint communicators make windows at once. A barrier between them cured that,
  and also hid the held broadcast by connecting all pairs early, so only programs with fences have it.
- Without plain marks it asked about the step that covered the last rank's *longest* stay in a region. Where found
  steps begin elsewhere than the program's, that is a step that lost nothing. It now takes the stay that *grew* most.
  That dropped a chance to catch a wrong rank, so the longest is asked about as well, and only a wrong rank counts there.
- Under a real MPI it asked about the wait that the executor had seen, though a real MPI buffers otherwise. The
  interpreter now times its own calls, and the longest is asked about.
- NWChem's input ended before a late fault began, so it has one more iteration.
- It took any undecided entry of `stalls` as "cannot tell". One whose candidates lack the culprit is now
  a wrong rank.
