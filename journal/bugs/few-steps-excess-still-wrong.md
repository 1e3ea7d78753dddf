# With one or two steps, a slow rank's excess held its start-up's, and only one region's

**Found by** a tester of [the fix of that excess](slow-by-ten-nanoseconds.md) (a model) that had not written it.

**How it showed.** A true 30 ms a step was 230 ms after a long start-up, and 10 ms if the work lay in three regions.

**Cause.** Without enough steps, the books had only the excess of the rank's main region, over the whole run.

**Fix.** They add each other region in which the rank is slower than its peers, and keep apart what lies outside the steps.

**Test.** `shapes::a_slow_ranks_excess_is_that_of_a_step_however_few_the_steps_are` in `crates/blame`.

**Cost.** `lost_ns` rises for such traces.
