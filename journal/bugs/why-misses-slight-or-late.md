# `why` or `stalls` could miss a loss, or blame a clean rank's scatter (fixed)

The judge scored about 1 fresh program in 600 as a wrong rank or a false "healthy". Seven seeds had tests that argued that nothing
false was said. A second reader (a model) found that those tests did not show it.

The first guess was that `why` needed rules for the time after the last step, and stricter bounds. Printing each seed's found steps and
loss table beside its planted fault showed otherwise: four of the seven went wrong in the step finder, and one in the table.

| Seeds | Mechanism | Change |
|---|---|---|
| 42002741, 50001773 | A found step ends at a mark, so the coupling or write after the last mark fell into shut-down, which has no reference | The last step goes on for as long as the calls go on as they did after earlier marks. It stops before any call that the loop never made |
| 41004565, 41006933 | A call that comes twice in each step of one model had the count of the other's steps. Ranks joined the wrong model, or were left without peers | A mark whose periods are unlike both in work and in calls, and whose count is a multiple of a regular loop's, is no way to cut its rank |
| 50000111 | Twelve slow steps of eighteen set the usual length, and `stalls` took each one's 2.6% for a hiccup | A slowdown of most ranks' compute that costs 1% in three steps in a row is listed. It lists 738 us, where the truth is 756 |
| 50000877 | Two of 57 peers ran a region. Of two ranks only the longer shows scatter, but that was allowed for only in groups of two | It goes by the ranks that run the region |
| 41006422 | A rank without peers was compared by all its work, and the others' polling for it made up the difference. Its late polls were listed as stalls | It is compared by compute alone. A late poll is no stall of a step that is not long |

All seven are now right by the judge's scoring, which was not changed: `judged::slight_losses_and_those_among_found_steps_are_named`.
Three more tests hold the figures to the judge's own executions.

## A lone rank at a fixed period

A rank that really has no peers gives the same rows whether it has more work in every seventh step or stalls then. That cause was
`more_work`, or even "ordinary work" where the rank is a model of its own, which the twins showed. It is now `work_or_stall`:
`moving::twins_of_a_lone_ranks_periodic_work_and_periodic_stall_get_a_kind_that_is_true_of_both`.

## What lost

- **Following the path through shut-down in `why`.** `diagnose` would still have missed a fifth of the loss, and final output would have
  looked like a stall. Not built.
- **A step of its own for what follows the last mark.** `--step-count N` would give N + 1 steps. Not built.
- **Taking any run of calls that came before.** In a task farm that passes for four steps (32556), a worker's whole last task joined the
  last step. A run that takes in the mark must now be rarer than the mark.

Traces that are already stored keep their steps until `restep`.
