# `stalls` left out a stall that reached a step with slow calls

**Found by** the project's judge, when the seeds of [the accuracy page](../../docs/accuracy.md) were scored again. It came with [an earlier fix](judge-false-healthy.md), and was in no release.

**How it showed.** In seed 2101497, a rank of a pipeline stalls for 410 us in step 25, which makes step 26 a third longer. `why --step 26` named the rank.
`stalls` did not: it listed the step with 27 others as "slow transfers".

**Cause.** A step whose own entries are all slow calls was put down to the network, however much it lost, since slow calls add up along a chain. But the loss may come from an earlier step.

**Fix.** If such a step is long, and a rank lost half of that excess outside calls in the 16 steps before, `why` is asked. A step with an origin is listed by itself.

**Test.** Seed 2101497 in `judged::seeds_that_were_once_missed_are_right`, in `crates/blame`.

**Cost.** One `why` for each such step. It was not timed.
