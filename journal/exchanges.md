# What an exchange is

**The problem.** `--overlap` and `--merge` ended an exchange at any wait and at any compute outside the selected regions, and `advise` went by lengths.
[Testers showed](bugs/exchanges-are-misread.md) that this misreads most real halos. The rule must hold on every rank alike, or a merge's groups fall apart and it claims a deadlock.

**The choice.** [One machine](../crates/sim/src/exchange.rs) counts the requests that are open, and looks at no length. A window's sum keeps its first cues, up to a call that begins an exchange after any history, so windows are still edited side by side.

The recorder calls both a step's work and the instant between two calls `before halo`. The second option was built first. Lengths [now correct it](bugs/exchanges-are-misread.md) for overlaps, whose ranks need not agree, and for merges whose ranks do.

| How to tell them apart | |
|---|---|
| A length | One interruption splits one rank's exchange, and every later group is out of step. It also gives loops windows of many shapes |
| **A peer that comes again** | The build marks a block unless the next call repeats a peer and a direction. Kept |
| A peer and a tag that come again | A halo whose tag is its field or its iteration would last the whole step, which 0.7.0 had right |
| Never | Eight halos in a step become one |

**A wrong guess.** At first a receive always belonged to an exchange that had requests open. A rank that posts its receives one exchange ahead, and begins with `MPI_Recv`, then had one exchange for a whole step, and the judge's merge 16 was refused.
A receive after a wait and work now goes on only if the exchange has sent more than it has received.

## Readings

No rule on one rank's calls is right for all jobs: sends with work between them are a pipeline, or a halo that packs. But a reading can be checked. In a right one, both ends of every message are postponed, or neither is.
So a merge's survey notes whether that fails, and only then tries others: without lengths, with work parting posts and waits, and with an exchange going on after its wait.
The last two are taken only if all messages then agree, so a merge whose ranks really make unequally many exchanges is refused as before.

A job that agrees at once is also counted without lengths, since [both readings may hold](bugs/packing-between-swaps-spoils-a-merge.md). Each further reading costs two round trips or more: one count of each kind of window, and one edit if the count of exchanges differs.

| Not built | Why |
|---|---|
| Peers in each action | It costs every build a lookup for each call, and a halo of several fields repeats its peers too |
| Groups by each channel's own count | Ranks always agree, but `every` would count messages, and a halo has several for one peer |

A generator (by the model that wrote the fix) made 30 styles of halo, as tables and as recordings, with varied loads, packing, sums and interruptions. Its executor gave the truth. These are within a tenth of the true change:

| Of 240 fresh seeds | 0.7.0 | Before the readings | Now |
|---|---|---|---|
| `--overlap` | 161 | 201 | 234 |
| `--merge` | 168 | 185 | 214 |

Two overlaps had been right before: one-way halos that unpack outside the selected region, whose truth is now the range's low end.

Most of the merges that are left have several blocking calls in a row, whose order the edit keeps and that executor does not.

## Measured

The machine's load was over 70 on 32 cores throughout, so real runs scatter by 100 ms or more. Four ranks in a ring, 18 halos with a random load, about 2.1 s, each run once. Changes are in ms.

| Halo of 64 bytes | Change | MPICH: real, now, 0.7.0 | Open MPI: real, now, 0.7.0 |
|---|---|---|---|
| Two `MPI_Sendrecv` | Overlap | -472, -447, -239 | -328, -391, -154 |
| | Merge | -420, -342, -67 | -301, -314, -8 |
| Four `MPI_Wait` | Overlap | -384, -395, 0 | -367, -369, -6 |
| | Merge | -333, -315, -307 | -328, -301, -321 |
| MITgcm's | Overlap | -398, -398, -2 | -388, -357, -9 |
| | Merge | -366, -306, +2 | -328, -316, -15 |
| Freed requests | Merge | -292, -321, 0 | -324, -320, 0 |

With 256 KiB, six overlaps of the first three really gained 92 to 508 ms, and the figures were 7 to 191. That moved [the low end](bugs/progress-is-assumed.md).

`ripplecast-judge changes` on seeds 300000000..300000120, whose executor moves messages unattended:

| | Hold, 0.7.0 and now | Median width, 0.7.0 and now |
|---|---|---|
| `--drop` | 42 and 43 of 44 | 34% and 33% |
| `--merge` | 12 and 12 of 15 | 383% and 383% |
| `--overlap` of collectives | 24 and 24 of 24 | 145% and 170% |
| `--overlap` of exchanges | 25 and 25 of 27 | 141% and 145% |
| All, with placements and switches | 199 and 200 of 208 | 98% and 102% |

The high ends now hold a partner that is away, which those tables do not rule out. On the real traces of MITgcm, LAMMPS and HPCC, no figure moved by a millisecond.

**Cost.** CPU seconds of whole commands on a generated ocean, with unoptimised builds, three times each in turn. At 128 ranks no difference showed.

| 4,096 ranks | 0.7.0 | Now |
|---|---|---|
| `--overlap` | 0.54 to 0.67 | 0.78 to 0.79 |
| `--merge` | 1.31 to 2.28 | 1.18 to 3.04 |
| `--drop` | 0.43 to 0.55 | 0.49 to 0.63 |

The added work is in the edit of each kind of window, which holders do side by side. The survey's leader replays a few cues for each run of like ranks and window, where it looked up one value, and gets those in place of four values. No round trip is added.
Predicted for 300 machines, and not measured: an overlap takes up to a third longer.
A merge of 65,536 ranks that all send to rank 0 takes 4.4 s of CPU, where the tester's release build took 24 to 35.
