# A slightly slow rank was called far slower than its peers

**Found by** a tester of the answers (a model) that had not written the code, when it checked a fix of [lighter-rank-slowed](lighter-rank-slowed.md), which widened it.

**How it showed.** A rank has 40% of its peers' work in 25 of 100 steps, and then computes 4% longer than they do. `diagnose` said 160%.

**Cause.** A rank that alone on its node was slow throughout was measured from its own lowest level.

**Fix.** That rule is undone.

**Test.** `moving::a_slightly_slow_rank_is_not_measured_against_the_steps_in_which_it_had_little_work` in `blame`.

**Cost.** A light rank that alone is slowed a little past its peers is again called slightly slow throughout.

**Left.** The tester saw the same words without that rule, for a rank that is 15% above its peers: up to 420%. That share is of the rank's own lighter steps. No change was tried.

**Outcome: fixed.** A percentage is the evidence's time over its reference in [the loss table](../loss-table.md). Test:
`statements::a_percentage_is_of_the_peers_whatever_the_rank_did_in_other_steps`.
