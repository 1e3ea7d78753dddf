# Oversleeping added steps to a network's finding

**Found by** the judge. In seed 120000015 a network is slow for 22 steps, and its finding had 29.

**Cause.** Long calls without edges [clear nothing](../flights.md#limits), so steps in which polls overslept beside them stayed in the finding.

**It no longer shows.** Both 0.7.0 and the present code give that seed just its 22 steps. The change that did so was not looked for, and nothing was changed. No other seed is known, but the judge does not score a network's steps.

**Test.** `judged::oversleeping_adds_no_steps_to_a_slower_network` in `crates/blame` pins that seed.
