# Many rare regions had every question refused

**Found by** a tester of recent fixes (a model) that had not written the code.

**Showed as** "needs 418 MiB" for a job that calls 16,000 regions once. It took 175, and 0.5.0 answered.

**Cause.** [The reservation](many-regions-pass-memory.md) took every region to come in every step, and refused on that guess.

**Fix.** It refuses only on one row for each region, and reserves the guess up to half of the room.

**Test.** `capacity::no_question_is_refused_for_regions_that_are_rare_or_bars_that_it_does_not_draw`.

**Cost.** A trace whose many regions do come in every step can take more than was reserved.
