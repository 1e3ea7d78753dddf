# `diff` named a cause that did not change (closed)

**Found by** [its judge and real recordings](../diff.md). The tests are in `crates/diff/tests/runs`.

## Task farms: fixed

The first guess was that steps had been found in only one run. That was wrong for pairs 5, 7000174 and 8000352, and right for 8000018.

| Flaw | Mend | Test in `farms` |
|---|---|---|
| One worker's change cancelled the region's, so it was left out of the region's cut. A replay keeps the order of tasks, so that worker held up all | Every worker has the shared factor | `a_worker_whose_change_cancels_the_regions_hides_neither` |
| Whole runs were compared, and one's sums lacked its start-up and shut-down. With three workers, a shared change also passed for moved work | The summary keeps those sums apart. A pace by the task cannot move between workers | `steps_may_be_found_in_only_one_run` |
| Who got the last task was told as `imbalance` | Workers that end within a task of each other are all cut alike, by the throughput that was lost | `who_gets_the_last_task_is_no_finding` |
| Workers had no standard error, and a stall was priced at half | The loss table gives the error. A stall that the others made up for is lost throughput | `tasks_of_unlike_lengths_hide_no_fault_and_make_none` |

Three prices of a slow worker were tried on 371 farms with changes:

| Price | Pairs that hold |
|---|---:|
| The lost throughput | 331 |
| What was measured, from nothing to twice that | 357, without pair 5 |
| What was measured, from once to twice that (chosen) | 357 |

## A price against its own text: fixed

The text gave a region's whole time, which other causes had changed too: "50% longer: 10.18 ms against 13.55 ms". Links gave the times of ranks that had not changed.
Now each finding has its own part of the measured change, `spent_change_ns`. The text gives the whole times only if they differ by that much, to within a tenth.
A price that no rank's measured change agrees with is not listed. The judge fails any pair whose words or figures oppose a price. The test is `noise::no_text_opposes_its_price`.

## Noisy runs: fixed within their scatter, and twins beyond it

On a busy machine, a rank of LAMMPS is up to a fifth faster or slower for tens of steps at a time. Errors that took steps as independent were several times too small.
`chance.rs` now gives three verdicts: chance, which stays unexplained; noise, which is one finding if a run has clearly more of it; and a change.

| Measure of a wandering pace | Outcome |
|---|---|
| Batch means of the quieter run | Blind if only one run wanders |
| A t-test on batches of the two runs' ratio | Not built: a slowdown of half the steps scores only 2.2 |
| Differences of neighbouring batches | 2% for a pair whose ratio moved by 30% |
| Steps a sixth of the run apart against neighbours, less the trend (chosen) | Margins of about a tenth to a fifth on those runs. A jump or a trend gives almost none |

Of six pairs of unchanged LAMMPS runs that this was tuned on, three still have findings. In each, some rank computed 11% to 22% longer over a whole run, and the finding says so with both times.
A machine that is slower throughout and a job with more work give the same trace, so `diff` states the compute that it measured, and a note gives both readings.
The tests in `noise` are `two_draws_of_the_same_noise_have_no_finding`, `a_change_beyond_the_noise_is_named_alone` and `a_slower_machine_and_more_work_are_told_as_the_compute_that_was_measured`.

The second of those found that a region's cut also took its share of the stalls that both runs have, which made its price 31% too high.
Taking the stalls out first made a slow node's 58% too high, since they give it slack. Both err upwards, so the lower counts. That costs one more replay.
