# Rows that have two readings

## The problem

Six known wrong answers had one shape. Two different jobs give the same rows, the importer picked one, and for the other job the answer was false, with a warning beside it.
Each bug's file has the twins: [one-way-clocks](bug-one-way-clocks.md), [slower-call-moves-clock](bug-slower-call-moves-clock.md), [early-excerpt](bug-early-excerpt.md),
[step-region-merges-visits](bug-step-region-merges-visits.md), [quiet-cut](bug-quiet-cut.md) and [found-steps](bug-found-steps.md). Better rules had been tried for each, and each moved the error to the twin.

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
| A clock that may be ahead | Any collective ties the ranks, or the trace has its own comparisons of clocks, as all recordings do. For a receiver that never waits, also if it shares its sender's host, or the trace begins after step 1 |
| An excerpt | A collective is out of step, or over half of a channel's messages would lack their sends. Without `--partial`, also if the table has collectives, rows before its steps or a step 0, or if the ranks' first rows are as far apart as the early messages |
| Visits | The gap does not lie between a row like a visit's last and one like its first |

The first form of the last rule went by the count that 0.4.0 reported: a gap after which a visit's first row comes again. That would have refused any table of calls alone whose step begins with two sends.

## Where the user's word goes

The trace's header would be the natural place, but it is in the catalogue's log, so a new field needs a frozen copy of every command that holds one. The word on clocks is a counter in rank 0's first chunk instead, as
the recorder's facts about MPI are. It shows in the health report, survives `restep`, and is open to programs that upload over HTTP.

A trace that an earlier release accepted keeps that release's reading, with a warning.
