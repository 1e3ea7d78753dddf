# Estimated clocks were told as fact (partly open)

**Found by** the project's own judge, in seeds 801, 52003298 and 52001329, and by a tester (a model). These parts are fixed, or give both readings where two truths give the same rows.

| It showed as | Cause | Closed by | Test |
|---|---|---|---|
| 10.6 ms of communication for 32.7, with no range | Where messages go one way, flights and offsets give the same rows | The room between clocks widens ranges (`clock/slack.rs`) | `true_clocks`, and `leeway` in `crates/sim` |
| A jump of 5 ms in a ring became 760 ms of imbalance. One in step 2 made a run of 600 ms take 898 | The jump was missed, and taken from compute in every step | Fixed: [the least change that keeps causality](clock-jumps.md) | `jumps` |
| 18 jumps where all stages of a pipeline stall (130001921) | Copies of large messages were taken for waits | Fixed, likewise | `judged::estimated_clocks_make_up_no_stall` |
| A wait in a collective write was a stall (130004402) | Only the second sample held file calls, and nothing called for that | Fixed: the first has those that tie ranks which nothing else does | The same |
| A piece within the scatter was listed, as if the clocks hid its cost (132002770) | `stalls` had no bar for doubted pieces | Fixed in `stalls`, apart from the clocks | The same |
| A sound trace was refused (132002763) | A broadcast that a late member passed on was taken for the root's slow message | Fixed: it is no wait for the root if a member that found the data there came just before its end | `judged::a_late_inner_rank_of_a_broadcast_is_no_wrong_clock` |
| A jump that breaks no order was a stall | The rows are the same | Both readings, in `why`, `stalls` and `diagnose` | `clock_doubt` in `crates/blame` builds both twins |
| A reduce's inner rank is tied to the wrong member (52001329) | A later entry under a clock that is less ahead gives the same rows | Both readings, in `waits`. `why` says that the hop goes by the times | `combined::a_wait_that_estimated_clocks_tie_...` |

Dropping the edges of that last row would turn waits of up to 94 ms into fixed costs, and members that run in step offer many false bounds for the clocks, so neither was built.

**Limits.** A trace in which no call ends before its cause is taken at its word. If its waits step for good, as after a jump, the health report and the answers give both readings. Otherwise a stall there is called a stall.
A jump that is smaller than the scatter of its events may be taken out of the wrong one, which the health report says. That makes one event so much longer, and another shorter.

**Open.** A tester (a model) found that both readings appear only if some clock was repaired. Among true clocks, a jump of 100 ms that broke no order was told as a plain stall in 4 of 4 jobs.
The expected failure is `tests/known_issues/explanations/estimated-clocks-told-as-fact.py`.
Four seeds also have a jump that makes more than two lengths of a rank wrong, or one by more than its size. They were not examined, and are in `jumps::nor_does_one_in_the_programs_that_missed`.
