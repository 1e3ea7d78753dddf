# `layout` misread three kinds of load

**Found by** a tester (a model) that had not written the code. All three came with the fixes of [layout-is-wrong](layout-is-wrong.md), and 0.7.0 had them right.

| Job | Its split took, ms | The best | Cause | Fix |
|---|---|---|---|---|
| A heavy patch moves from step to step | 1,207 | 304 | Every departure from peers was a stall, and kept its length | Each region's longest delay in a step is compared with the other recordings'. Those that shrink as the component does are work |
| A heavy part fills a whole node in only one recording | 483 | 404 | Any recording without a whole slow node proved a fault | It does so only if it lacks ranks that are as heavy, allowing for a part smaller than a rank's share |
| Two models use one solver library, and are recorded in one proportion | 769 | 684 | Times within 25% were taken for one model on both | With two proportions, the times must stay level. With one, they must be within 5%, or the ranks joined by a mesh or a communicator |

Where the recordings fit both truths, the answer has [both readings](../layout.md#two-readings): one proportion, slow nodes in all recordings, a delay in a step that the others lack or in other steps, and a patch narrower than a rank's share.

**Scores.** A seeded generator made 22 kinds of job with known truths. An answer is right if its split is within 4% of the best, and its time within 6%.

| Of 220 jobs on fresh seeds | Right | Only the range holds | Wrong |
|---|---|---|---|
| 0.7.0 | 128 | 55 | 37 |
| Before this fix | 135 | 44 | 41 |
| With it | 204 | 16 | 0 |

**Failed attempts.** Lengths within a tenth of each other first counted as a fixed duty, which took in loads of random size by chance. Delays in other steps first needed four pairs, which a short recording lacks.
A bare majority of steps first decided, and took dense noise for work in 3 of 26 jobs. The votes must now pass their own scatter, or the delays are open.
A second tester found that a serial checkpoint which was 15% quicker on another day passed for work, and that the busiest rank over the median one misjudged slow nodes beside one rank's duty or a half-covered rank. One rank's delays must now scale closely, and stay open. Slow nodes are compared with a part that is as wide.
Noise that happens to be half as long in the larger recording still passes for work, and a patch narrower than a rank's share is likeliest to keep its length.

**Cost.** Each recording's departures and who talks to whom stay in memory until the search begins.

**Tests.** In `crates/cli/tests/cli/layout.rs`: `a_load_that_moves_is_shared_like_other_work` and its twin `a_duty_of_one_rank_keeps_its_length`, `a_heavy_part_that_fills_a_node_in_one_recording_is_work`, `each_models_own_solver_scales_with_its_own_ranks`, `a_checkpoint_that_was_quicker_on_another_day_is_no_shared_work`, `only_a_part_as_wide_shows_that_slow_nodes_have_more_work`, and the four that end in `both_readings`, which build both twins.
