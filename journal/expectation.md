# An expectation that faults do not move

[The books](../docs/diagnose.md#the-loss-table) says how it works now. This follows [account.md](account.md) and the misses
in [planted-faults.md](planted-faults.md).

## The problem

A fault could lower `lost_ns`. Printing the table for each miss, beside a plot of every rank's compute in every step, showed why:

| Seen in | Cause |
|---|---|
| petsc 5004 and 5015 | Scatter was taken about one level for each rank, up to the 95th percentile. A stretch on one more rank took it from 3% to 19%, and the recording's own overruns fell under the floor |
| petsc, with no fault | **Real ranks are sometimes quicker than usual.** One ran at 0.55 of its peers for 57% of the steps, probably beside an idle thread, and its other steps were called 72% slow |
| pop 5017 | With two of six ranks slow for most of the run, their loads and the middle peer moved, and both were also called 3% slow throughout |
| petsc 5002 | 2 ms in a small region lay under four deviations of the whole step |
| fd4-late 5008, 5023 | One rank's residuals vary a hundredfold, and the fit puts much of a slower network into edges |
| `diagnosed` 30362 | The slow calls were those of servers without steps, and too many to pass for overruns |

## Choices

| For | Chosen | Not chosen |
|---|---|---|
| Stretches | Spells by Viterbi's algorithm over 32 levels, with a capped loss | Up to three nested searches for the highest sum, which saw only rises |
| The usual level | The lowest that lasts an eighth of the steps, but not one far below peers whose pace the rank also keeps | Never expecting less than the peers: a light stage of a pipeline could then not be slow |
| Scatter | The middle rank's, about its spells, for the step and for each region | |
| A step's level | Loads and levels fitted to each other from the low side; ranks that are far off are left out | Summing the middle change from step to step, which would drift |
| When the network was slow | The mean logarithm of all ranks' calls, or else the time below, if the calls bear it out | The sum of edge costs. It counts hidden transfers, and in PETSc stayed flat under `--slow-comm by=443%` |
| By how much | Ranks times the step, less work and waiting, which the run's summary has | A replay with free communication: exact, but one more replay for every question |

## Numbers

181 faults in ten real recordings, seeds 5000 to 5044, each exported and imported. These were tuned on. "Error" is the mean of how far
the growth of `lost_ns` is from the cost, as a share of at most 1.

| After | Not named | Not priced | Not in `lost_ns` | Error |
|---|---|---|---|---|
| The start | 18 | 37 | 29 | 0.139 |
| Spells, and a floor for each region | 8 | 25 | 23 | 0.107 |
| Levels from the low side, and a test of chance for spells | 9 | 26 | 18 | 0.082 |
| The network, and the new grouping of findings, which accounts for most of the first two columns | 0 | 9 | 14 | 0.070 |
| Loads from the middle of the low group, and three smaller changes that tests called for | 1 | 11 | 17 | 0.085 |

Then 97 faults with seeds 5120 to 5130, in nine of the same recordings:

| After | Not named | Not priced | Not in `lost_ns` | Error |
|---|---|---|---|---|
| No change, so these were fresh | 2 | 8 | 11 | 0.092 |
| No allowance for few peers | 2 | 6 | 10 | 0.084 |
| The peers' calls as the measure of a slow rank's | 2 | 6 | 9 | 0.081 |

## Wrong guesses

- Widening the spread of few peers, as Student's distribution would. It only moved the threshold, and hid a rank that was 4% slower among four.
- That residuals always show a slower network. Where most steps are slow, the fit takes all of it, and leaves noise about nothing.
- One scatter for all spells. In a run whose steps grow sixfold, the light ones then held false stretches.

## Left

- **Verdicts near a threshold flip.** In LAMMPS two ranks are 10% heavier than four, which is about the bar. A fault elsewhere can
  tip that, and `lost_ns` then moves by 6% of the run. Most remaining misses that were looked into are of this sort. A weight that rises from 0 to 1 around
  the bar would steady `lost_ns`, but it would then be less than the findings' gains.
- A fault that makes four of six ranks slow, with those that the recording has (cp2k 5007).
- **Speed.** Spells made the table dearer: `stalls` on `ocean` with 4,096 ranks went from 30 to 41 ns an event, where a run takes 3.4, once
  each on a busy machine. Its profile is flat: spells 9%, cells and reading 11%, and selecting, sorting and allocating most of the rest. On
  OpenFOAM it is the replays in detail for each stall, and not the table. Sums by lanes, with a close look only at ranks whose sums stand out, were not built.
