# `diff` evened out only one period of output

**Found by** a tester of the clients and connectors (a model) that had not written the code.

**Showed as** the same code 8% slower, and a 7% slower run 0.7% quicker, with history every 10 steps, a restart file every 50, and runs of 75 and 200 steps. With the restart file alone, 100 steps were 10% slower than 75.
The answer also said that no cause makes 1% of a difference, above a table of causes.

**Cause.** [The fix for one period](diff-fails-same-code-by-part-of-a-period.md) took the commonest distance between long steps, and needed three of them.

**First fix.** Periods were sought in each region too, and taken off the long steps one after the other. With output in every second step and in every seventh, 23 and 153 steps of the same code stayed 3.7% apart.

**Closed: fixed.** No period is sought. The runs are [compared over the steps that both have](../diff-common-steps.md), and that pair is now 0.0% apart.

**Tests.** `lengths::a_run_equals_each_of_its_prefixes` and `lengths::output_in_most_steps_weighs_alike` in `crates/diff`, and `like_work::outputs_at_several_periods_weigh_alike_in_runs_of_other_lengths` in `crates/cli`.
