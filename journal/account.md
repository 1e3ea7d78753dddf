# One account of lost time

This replaces the rules in [what-is-usual.md](what-is-usual.md), [finding-the-origin.md](finding-the-origin.md) and
the sweep in [diagnosis.md](diagnosis.md). [The books](../docs/diagnose.md#the-loss-table) says how it works now.

## The problem

`why`, `stalls` and `diagnose` each had a yardstick of their own, and each miss had added a rule. They could name
different ranks for one loss, said "no fault" of runs that had lost a quarter of their time, and called half of
the judge's small faults healthy. `waits` charged a delay to whoever passed it on.

## Options

| For | Chosen | Not chosen |
|---|---|---|
| Order | The table of excess first. The account (critical path, delay costs) is kept for `waits`, and on the replay without the excess | The account first: it names whoever holds the path, so a fault that another hides has no line, and the log of waits costs several times a plain replay |
| `lost_ns` | A replay that cuts only what is over the noise floor | All work to its expectation: every clean run then loses its own scatter, which nothing can mend, and the replay needs ranks x steps x regions |
| Mends | The flags that a user can type, priced as printed | A clause that means "as expected": exact, but nobody could read what it changes |
| Farms | Deal the tasks anew, and scale all workers by the result | A replay that reorders messages |
| Merging | Epochs of 32 steps or more, by the plan alone; the largest 262,144 entries; whole nanoseconds | One table: 65,536 ranks x 8,500 steps x regions fit no memory |

## Numbers

| | Before | After |
|---|---|---|
| Delay costs on rank 7 of `mitgcm-12-stall`; Scalasca has 3.30 s, 94% | 34% (now `direct_ns`) | 3.301 s, 93.5% |
| Judge, small faults called healthy | 95 of 196 | 0 of 493 fresh ones, and 5 with a wrong rank or cause |
| `diagnose`, seeds 20004..20603, as priced / off by over 10% / missed: compute | 558 / 22 / 3 | 567 / 14 / 2 |
| The same: network | 28 / 10 / 6 | 28 / 15 / 1 |
| The same: farms | 1 / 3 / 26 | 28 / 2 / 0 |
| Faults planted in the real traces that tuning used: not named, not priced | 22 and 31 of 120 | 3 and 6 of 80 |
| `diagnose` in CPU seconds, FD4 | 10 to 11 | 10.5 |
| The same, `ocean` on 65,536 ranks | about 3 | 7.3 |

The code is no shorter than the rules were: 10,800 lines against 10,600.

The aims of three runs' CPU time for `diagnose`, and one for `stalls`, were missed by a factor of 3 to 11.
Reading the table costs some 28 ns an event, where a run's kernel takes 16 lanes at once. Each lasting
finding then needs a replay of its own, and there are about ten. Mends of time off the processor still
read tiles in detail. Cells by lanes, and all findings as variants of one pass, are what is left to try.

## Wrong guesses

- **A trim cut single blocks, while the table has the pieces of a program,** in which neighbouring blocks are
  joined. A stall of 300 ms in one of four blocks was priced at 212 ms, and dropped. The judge never showed it.
  `--trim of=work` cuts whole pieces, and needs no detail: `diagnose` on OpenFOAM fell from 34 s to 12.
- Medians for a rank's load: with 30% of scatter, a rank 10% slower showed in 3 runs of 100 on four ranks. The mean of
  its plain steps shows it in 72.
- A floor of six deviations hid small faults.
- Counts of collectives or of calls, taken exactly, as a rank's role: one more call made a slow rank a role of its own.
- Pauses between polls as work: the ranks that wait most looked slowest.
- A loss is felt in its own step or the next: a rank that runs ahead is felt in the one before.
- Any eighth of the steps below the median as the usual ones: under an even scatter that walks down to the quickest.

## Left

A slower network that the cost fit takes up lies in edges, which the table does not read. It then shows only as long
steps, and under `communication`.
