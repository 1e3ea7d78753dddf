# The recorder's overhead, release by release

## 0.3.0 and 0.4.0

Traced and untraced runs alternate, on an idle 32-core EPYC virtual machine. Each figure is the median
of three medians, with the lowest and the highest, of 5 pairs each for the calls and 7 for the solver.
[Accuracy](../docs/accuracy.md) has the predictions.

```sh
benches/recorder/measure.py target/release/ripplecast calls 5 8
benches/recorder/measure.py target/release/ripplecast solver 7 8
```

| Work | Untraced, ns a call | Added |
|---|---|---|
| Nothing but calls, Open MPI | 42 (41 to 42) | 120 (117 to 146) ns |
| Nothing but calls, MPICH | 29 (29 to 35) | 129 (128 to 144) ns |
| A solver, 4 ranks on 5 cores | 816 (766 to 900) | 26 (17 to 42) % |
| The same on 4 cores | 996 (987 to 1,304) | 30 (24 to 36) % |

The first two rows are one rank, with cores to spare. The solver makes about a million calls a second
a rank, which nearly fills the one spare core with four agents. Its loss depends on the host: a second such
machine gave 13 (13 to 15) % on 5 cores and 35 (30 to 38) % on 4, in sets of 5 pairs.

Those are 0.3.0's figures. Taking turns with it, in three sets of 3 pairs, this release added 168 (133 to 189) ns
under Open MPI for its 143 (143 to 155), and 167 for 166 under MPICH. The solver lost 27 and 42%, for 31 and 41%.

Each reading of the kernel's counts adds about 4 us, so at most 0.2% to a rank that computes. After
a sleep, with cold caches, it took 25 us. An idle agent uses under 0.5% of a core.

## 0.5.0

The slot for each call adds 3 ns to the library's time: 66.3 to 73.7 ns a call (median 67.3) for 0.4.0's 63.4 to 65.4 (64.2). That is the thread's processor time in
the best of 200 rounds of `Irecv`, `Isend`, `Waitall` and `Allreduce` on one rank of MPICH, in five alternating runs on a busy machine.

The agent took 167 to 210 ns of processor time for each of those calls, built without link-time optimisation, and 0.4.0's release 93 to 114 (four alternating runs of 8 million calls).
Leaving out the counts for reports gave 144 to 162 for 176 to 198, so they cost about 37 ns. A small cache in front of the table of longest stays took back about 12.
The rest came with the shared timeline or the build's settings, which were not measured apart.

### Rank and agent on one core

The aim was a third of 0.4.0's cost, and it is missed: this release costs about half as much again. The figures are the time added to a call of `Irecv`, `Isend` and
`Waitall` under Open MPI, in the best window of 450,000 calls in 5 to 20 alternating runs. The machine was overloaded, and the worst runs took twice as long.

| Build | Added, ns a call |
|---|---|
| 0.4.0 | 135 |
| With reports, the shared timeline and call paths | 242 |
| The same, with requests counted in place and the path to the chunk inlined | 214 |
| The same, with the timeline's usual case in registers and a thread's own cache of sites | 207 |

The hottest instructions were wide loads of structures that had just been stored field by field, so the guess was that those stalls were most of the cost. Removing them gave only 14%.
The profile is now flat: about 50 ns in the library and 160 in the agent, which follows each request three times, by handle, in the timeline and for reports.
A third needs another design, which has not been built: recognise that a run of records repeats the last turn of a loop, and append only its times.
The solver and EZTrace were not measured, for want of an idle machine.
