# Building forward in time

## The problem

A snapshot was built from the job's first event, with two to five surveys, and the sealed trace again. So the cost of watching grew with the job's age.

## Options

| Option | Verdict |
|---|---|
| Reuse only tiles, by the hash of their slices | Not built. Surveys and slices are 31 to 60% of a build, and more of a snapshot's |
| Restart message numbers at cuts, so that each reel is a trace of its own | Not built. `coupled` has no cuts |
| Freeze all choices after a fixed lead-in | Not built. An hour's costs would come from its first seconds |
| **Keep the three passes, make their rules forward, and let each go on from the last snapshot** | Built. The graph stays a function of the trace alone, and a lost checkpoint costs only time |

## The rules (`graph/src/forward`)

The lead-in lasts 5 s times a power of four, a sixteenth to a quarter of the job so far. When it grows, the job is built again from its start.

| Depended on the whole trace | Now |
|---|---|
| Shards, the size of windows, fixed cuts, the strides of marks, meetings and lulls | From the lead-in |
| Costs, habits, empty shares | Sampled for three times the lead-in |
| Numbers of regions | In order of first use |
| Clock samples | Thinned by powers of two. The drift before the first is that of five |
| Requests that never end, and halves without partners | Each rank lists these *loose ends*. Two surveys agree up to the first that differs |
| Marks, meetings and lulls | The leader keeps them, and joins the new ones on |

A snapshot's survey saves each rank's reader 15 windows before its end. The next survey and the next slices go on from there. Matching warms up as
ever, and must meet the earlier snapshot's seam. Lasting tiles are filed under the job and their own hash.

A trace is still built whole if it is short or small, marks no steps, has ranks without steps, needs its clocks estimated or its wildcards inferred,
or has sizes or collectives that its lead-in lacks in over a quarter of its calls.

## Measured

One run of `ocean` with 2,048 ranks and 600 steps, the last 25 s paced, on two local servers with the test profile's build, on a loaded machine.
CPU seconds are both servers', and include the run, the loss table and the uploads.

| Build | Events | Windows built | CPU seconds |
|---|---|---|---|
| First snapshot | 81.4 million | All | 15.5 |
| Second | 83.1 million | 10 of 317 | 7.1 |
| Third | 84.9 million | 10 of 324 | 6.6 |
| Sealed trace | | 14 of 335 | Not measured apart |

What remains was not profiled. The run and the table are the likely part.

## What is left, in order

1. The run as recorded and the loss table still cover the whole snapshot. Give both the earlier snapshot's results for `Recipe::new_windows`.
2. Tiles of jobs with several step groups are not reused, since a group's phases are numbered after all of the one before. Nor were those of `hotspot`
   with 8 ranks; the cause is not yet known.
3. Found steps: take the rule from the lead-in, save the labeller with the reader, and check the counts at each fourfold growth.
4. Build the next generation in the background, so that no snapshot pays for it.
5. A run's planner gives each server one range of windows, and an extended placement gives it several.
6. Estimated clocks, buffered sends, and messages that stay unmatched from early on all make ranks be read from their start.
