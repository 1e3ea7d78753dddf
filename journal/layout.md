# layout: splitting ranks among coupled models

**Problem.** A trace of 8 + 16 ranks has no events for a ninth ocean rank, so no replay can show another split by itself. Imitating one by hand with `--slow-compute` had ranked two layouts in the wrong order.

| Option | |
|---|---|
| Fit each component's step, and take the longest | Right only if all run side by side. Components that take turns add up, and the trace already shows which do. Used as the first guess |
| Make a trace with other ranks | Needs the decomposition, which no trace has. Not built |
| **Scale each component's compute and calls in a replay of one recording** | Keeps who waits for whom, and gives an ordinary run. Kept |

## Decisions

- **Summaries, not events.** Components and their times come from the summary that `diff` reads, so all recordings but the first may have expired. Only who talks to whom is read from events.
- **The busiest rank's compute, without its delays.** It sets a component's pace, and holds the imbalance that a decomposition has at that size.
- **Curves go through the recorded points.** A least-squares fit would miss a recorded size by its own error. Between sizes the curve is Amdahl's law. Outside them its bounds fan out to perfect scaling and to half the trend. Those bounds are a judgement: no trace shows where a model stops scaling.
- **Each answer replays the other recordings' splits too.** The largest miss widens the range. It takes in the scatter from run to run, and what scaling a whole component cannot express.
- **Cutting planes choose the next split.** Moving ranks between two components at a time stalls where two are level and a third has ranks to spare. The length is convex in the components' times, so a replay and one more for each slope give a plane below it. It gives no component under half its least recorded size, for the same number of ranks in all: on recordings that grew the problem with the ranks, it had left the ocean one. The search takes at most eight rounds, and then tries each move of one rank.
- **The search publishes no runs.** It asks for batches of totals, as `diff` does for its prices. Only the chosen split becomes a run.

## Parts

A component's whole time had one curve for compute and one for calls, which [mispriced](bugs/layout-is-wrong.md) ordinary jobs. Now each *part* has a curve: a component, a kind of time, the first step or the others, and the components among whose ranks the work is divided.

| To compare recordings of unlike lengths | |
|---|---|
| Multiply by the ratio of steps | Counts a long first step many times. It was the bug |
| The median step | Loses periodic output. Not built |
| Sort steps into usual and heavy by a threshold | A step can fall on either side of it in two recordings. Not built |
| **The steps that both have; a lacking one goes as the most similar of those** | Needs no threshold. Kept |

## Two readings

Some recordings fit two truths: a region that two models share or that each has to itself, nodes that are slow or heavy, and delays that are stalls or work. A note on the assumption left the range false for one twin.
So the whole search runs again under each other reading, in the same batches. The range holds the chosen split's time under all, and a note gives a reading's time and best split if either differs by 2%.
Jobs without such a doubt pay nothing. The others pay as many replays again for each of up to four doubts, and one more batch.

## Open

Models that share all their regions, and in every recording their sizes and times too, or whose halos join them, look like the rows of a grid. So do those whose events have expired in one recording. They stay one component, and a note names the groups and the cure. The layout of ranks on nodes stays that of the first recording.
It has not been checked against a real coupled model.
