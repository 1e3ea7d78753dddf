# A Paraver trace with a skewed clock was refused as scaled

**Found by** a tester of recent fixes (a model) that had not written the code.

**Showed as** a refusal with two false reasons, where the largest messages all went to a clock that was 300 us ahead.

**Cause.** [The check of sizes](paraver-scaled-sizes-reverse-prediction.md) subtracted times of two clocks.

**Fix.** A brief blocking send clears its size too. The refusal names clocks as a third reading.

**Test.** `paraver::sizes_that_may_be_scaled_are_refused_until_their_unit_is_given`.

**Cost.** None that was measured.
