# Rows that have two readings

## The problem

Six known wrong answers had one shape. Two different jobs give the same rows, the importer picked one, and for the other job the answer was false, with a warning beside it.
Each bug's file has the twins: [one-way-clocks](bugs/one-way-clocks.md), [slower-call-moves-clock](bugs/slower-call-moves-clock.md), [early-excerpt](bugs/early-excerpt.md),
[step-region-merges-visits](bugs/step-region-merges-visits.md), [quiet-cut](bugs/quiet-cut.md) and [found-steps](bugs/found-steps.md). Better rules had been tried for each, and each moved the error to the twin.

## Options

| Option | For | Against |
|---|---|---|
| Keep the rows as they are, and warn | Nothing is refused | A clock that is 1 s ahead still makes a run of 0.4 s last 1.4 s in every later answer |
| Build both readings, and answer with both | Always true | Two graphs, and every answer doubled, for files that are rare |
| Refuse, and name a flag for each | True, and the user mostly knows at once | Some files that imported now need a flag |

We refuse where the readings give other times or other messages. Where they differ only in what the trace is *called*, as for a last step or for found steps, the report says what was measured.

## Keeping refusals rare

A refusal of an ordinary file would be worse than the bugs, so each needs its twin to be real.

| Doubt | Not raised if |
|---|---|
| A clock that may be ahead | Collectives or quick messages tie the two ranks, also through others, or the trace has its own comparisons of clocks, as all recordings do. For a receiver that never waits, also if it is known to share its sender's host, or the trace is `--partial` and begins after step 1 |
| An excerpt | The receives [end with the sends in their own places](#what-a-second-reader-found), a collective is out of step, or over half of a channel's messages would lack their sends. Without `--partial`, also if the table has collectives, rows before its steps or a step 0, or if the ranks' first rows are as far apart as the early messages |
| Visits | The gap does not lie between a row like a visit's last and one like its first |

The first form of the last rule went by the count that 0.4.0 reported: a gap after which a visit's first row comes again. That would have refused any table of calls alone whose step begins with two sends.

## What a second reader found

A tester (a model) that had not written the rules made 48 tables of four ranks: pipelines, rings and halos with 3% of noise in their compute, under clocks that were right,
offset, drifting or counted from each rank's start. Each went through 0.4.0 and the new rules.

| Tables | First rules | Now |
|---|---|---|
| 11 with no collective, and clocks under 2 ms apart | Refused as possible excerpts. 0.4.0 had them right | As in 0.4.0 |
| 3 such from step 5,000, with `--partial` | Taken for excerpts, so that messages were paired a step apart. 0.4.0 imported that, and the first rules refused it for a wrong reason | Whole, and right |
| 2 of two groups with sums of their own, one of them ahead | 1,405 ms for 405, with no word on clocks | Refused, with both flags |
| 2 with a late start, from step 5 or with no nodes | 1,281 ms for 281, with a warning | Refused, with both flags |

The first rows had been the only witness against an excerpt, and they fail as soon as ranks start microseconds apart. The twin in the test has no noise at all, which hid that.
With noise the rows tell: a receive that waits ends a steady time from *its* send, whatever the clocks' offset, and not from the one a step before. So the quickest eighth of
a channel's flights must be 16 times steadier in place than shifted, and than the lengths of the waits, and no other channel of the receiver may explain those ends. Collectives that overlap under no shift show wrong clocks too.

A line of 1,024 ranks with halos both ways was refused too, because the few sampled waits of one pair followed their sends by chance. Where replies exist, four waits must now end within 1% of one flight.

The price is one more refusal: some steps of a pipeline that has fallen behind now need `--partial`, as the manual already asked, or `--keep-clocks`.

## Where the user's word goes

The trace's header would be the natural place, but it is in the catalogue's log, so a new field needs a frozen copy of every command that holds one. The word on clocks is a counter in rank 0's first chunk instead, as
the recorder's facts about MPI are. It shows in the health report, survives `restep`, and is open to programs that upload over HTTP.

A trace that an earlier release accepted keeps that release's reading, with a warning.
