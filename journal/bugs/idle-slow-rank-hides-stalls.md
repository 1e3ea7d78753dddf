# A slow rank that delayed nobody hid other ranks' stalls

**Found by** a tester of [the fix of healthy steps](healthy-step-is-a-stall.md) (a model) that had not written it.

**Showed as** 16 of 30 planted stalls in `stalls` and `steps`, beside a light rank that was always slow and had slack. 0.3.0 listed all.

**Cause.** After asking `why` about 16 doubtful steps, the list dropped every step that lost under half of the slow rank's
excess. `why` weighs only what slow ranks cost the critical path, which here was nothing.

**Fix.** `why` is also asked about the 16 largest of those small steps. The smaller ones are dropped only if it sees a stall in
none of the 16, and otherwise all stay. Asking about every step would be exact, at one `why` for each of thousands.

That bar was [later raised to half of them](stalls-that-are-none.md).

**Test.** `books::a_slow_rank_that_delays_nobody_hides_no_stall`.

**Cost.** Up to 16 more explanations in a run with a slow rank.
