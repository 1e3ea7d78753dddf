# Two slow switches were not named

**Found by** a model that read [the design's limits](../slow-switches.md).

**Cause.** One part had to lie on nine in ten slow paths. And only messages have paths: a collective's flight has no other end.

**Fixed for two parts.** If no part explains all, the one that fits best takes its paths, and a second must explain the rest, which are three or more. The finding's text names both, and its `switch` the first, so `nodes` counts only that.
The test that demanded no name for two faults now demands none for three scattered paths.

**Left.** A job with only collectives names no switch. Communicators that span different switches could tell, and the world's alone cannot. No fix has been tried.

**Test.** `topology::suspects::tests::faults_in_two_places_are_both_named` in `crates/trace`.
