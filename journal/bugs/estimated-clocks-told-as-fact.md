# Estimated clocks were told as fact

**Found by** the project's own judge, in seeds 801, 52003298 and 52001329, and by a tester (a model). These parts are fixed, or give both readings where two truths give the same rows.

| It showed as | Cause | Closed by | Test |
|---|---|---|---|
| 10.6 ms of communication for 32.7, with no range | Where messages go one way, flights and offsets give the same rows | The room between clocks widens ranges (`clock/slack.rs`) | `true_clocks`, and `leeway` in `crates/sim` |
| A jump of 5 ms in a ring became 760 ms of imbalance. One in step 2 made a run of 600 ms take 898 | The jump was missed, and taken from compute in every step | Fixed: [the least change that keeps causality](../clock-jumps.md) | `jumps` |
| 18 jumps where all stages of a pipeline stall (130001921) | Copies of large messages were taken for waits | Fixed, likewise | `judged::estimated_clocks_make_up_no_stall` |
| A wait in a collective write was a stall (130004402) | Only the second sample held file calls, and nothing called for that | Fixed: the first has those that tie ranks which nothing else does | The same |
| A piece within the scatter was listed, as if the clocks hid its cost (132002770) | `stalls` had no bar for doubted pieces | Fixed in `stalls`, apart from the clocks | The same |
| A sound trace was refused (132002763) | A broadcast that a late member passed on was taken for the root's slow message | Fixed: it is no wait for the root if a member that found the data there came just before its end | `judged::a_late_inner_rank_of_a_broadcast_is_no_wrong_clock` |
| A jump that breaks no order was a stall | The rows are the same | Both readings, in `why`, `stalls` and `diagnose` | `clock_doubt` in `crates/blame` builds both twins |
| A reduce's inner rank is tied to the wrong member (52001329) | A later entry under a clock that is less ahead gives the same rows | Both readings, in `waits`. `why` says that the hop goes by the times | `combined::a_wait_that_estimated_clocks_tie_...` |
| A stall of a whole node beside its jump, in 16 of 3,500 programs | The jump was spread over all events between two sampled times, or only the part that causality demands was taken out | Fixed: [one event, and its whole excess](../clock-jumps.md#one-event-and-all-of-the-jump) | `judged::a_jump_leaves_no_stall_behind` |
| Among true clocks, a jump that broke no order was a plain stall | Such stalls were sought only after a repair | Both readings, if a whole node has it, no other node is delayed, and the node never catches up | `clock_doubt`, with and without an offset |

Dropping the edges of the reduce would turn waits of up to 94 ms into fixed costs, and members that run in step offer many false bounds for the clocks, so neither was built.

**Limits.** A jump that is smaller than the scatter of its events may be taken out of the wrong one, which the health report says. That makes one event so much longer, and another shorter.
A stall of a whole node in the very event that held a jump goes with the jump, as far as no other node waited for it.
A jump that breaks no order, and that all ranks of its node had within calls, is told as time in those calls. So is one in a rank's last wait.

**Among true clocks,** the build first sought such stalls in its sample, as it does after a repair. That missed small jumps in large imports, and all in those that are built forward, which sample only their beginning.
The answers now decide it from the stall's wave, which `why` follows anyway, for up to 8 million events. `stalls` and `diagnose` follow it only if no cut comes later and no other node has a wait of half its length. Builds pay nothing.
