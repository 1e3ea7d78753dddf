# `layout` paired or divided components wrongly

**Found by** a tester (a model) that had not written the code. The first two came with the fix of [layout-refuses-one-job](layout-refuses-one-job.md), and 0.7.0 had them right. The third is layout-joins-like-models.

| How it showed | Cause | Fix |
|---|---|---|
| Ocean and air beside ocean and ice were accepted, and the ice's times stood for the air's | All leftovers were paired by order | One of the two must have one rank, or a region of the other's own. A note names each such pair |
| A model whose output has three unequal groups became three components | Any unequal sizes proved models, and then divided every component | Each component is judged alone, by all recordings. Sizes count only beyond rounding, and within a communicator of just those ranks only if the times differ too |
| Two models with the same regions and equal sizes were one | They looked like the rows of a grid, or like two nodes | They are models if each rank of one computes a tenth longer than any of the other, which slow nodes do not explain, unless messages join equal teams |

Teams are surely models if each has a region of its own, or if their times differ and so do their shares in two recordings. Otherwise rows or groups could give the same trace, so a note names the teams, says what they were taken for, and what to do if they are the other.

**Failed attempts,** found by a second tester. A communicator of the whole set first joined its ranks in any recordings of one proportion, though two nests have one too. And times that differed in any one recording made two models of a pool with a slow node.

**Cost.** None to speak of: the teams were already found.

**Tests.** In `crates/cli/tests/cli/layout.rs`: `another_model_does_not_stand_in_for_one`, `a_models_groups_for_output_are_no_models`, `like_models_of_equal_sizes_are_known_by_their_times`, `nests_that_have_a_communicator_together_are_two_models`, `a_slow_node_makes_no_second_model_of_a_pool`, and their twin `the_rows_of_a_grid_are_one_model`.
