# layout: splitting ranks among coupled models

**Problem.** A trace of 8 + 16 ranks has no events for a ninth ocean rank, so no replay can show another split by itself. Imitating one by hand with `--slow-compute` had ranked two layouts in the wrong order.

| Option | |
|---|---|
| Fit each component's step, and take the longest | Right only if all run side by side. Components that take turns add up, and the trace already shows which do. Used as the first guess |
| Make a trace with other ranks | Needs the decomposition, which no trace has. Not built |
| **Scale each component's compute and calls in a replay of one recording** | Keeps who waits for whom, and gives an ordinary run. Kept |

## Decisions

- **Summaries, not events.** Components and their times come from the summary that `diff` reads, so all recordings but the first may have expired.
- **The busiest rank's compute, without its delays.** It sets a component's pace, and holds the imbalance that a decomposition has at that size.
- **Curves go through the recorded points.** A least-squares fit would miss a recorded size by its own error. Between sizes the curve is Amdahl's law. Outside them its bounds fan out to perfect scaling and to half the trend. Those bounds are a judgement: no trace shows where a model stops scaling.
- **Each answer replays the other recordings' splits too.** The largest miss widens the range. It takes in the scatter from run to run, and what scaling a whole component cannot express.
- **Cutting planes choose the next split.** Moving ranks between two components at a time stalls where two are level and a third has ranks to spare. The length is convex in the components' times, so a replay and one more for each slope give a plane below it. It gives no component under half its least recorded size, for the same number of ranks in all: on recordings that grew the problem with the ranks, it had left the ocean one. The search takes at most eight rounds, and then tries each move of one rank.
- **The search publishes no runs.** It asks for batches of totals, as `diff` does for its prices. Only the chosen split becomes a run.

## Open

A trace has no program names, so two models with the same regions and the same steps are one component. The layout of ranks on nodes stays that of the first recording.
It has not been checked against a real coupled model.
