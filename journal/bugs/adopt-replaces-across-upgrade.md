# Recoveries under 0.5.0 let `adopt` replace chunks

**Found by** a tester of the fixes (a model) that had not written the code.

**Showed as** the loss of [adopt-replaces-chunks](adopt-replaces-chunks.md), if the kept side had been recovered twice before its upgrade.

**Cause.** Those recoveries noted no skipped versions, so the other history's votes passed for this one's.

**Fix.** An adopted server also retracts its votes from after any recovery that noted none. Its bytes then only fill gaps.

**Test.** `ids::no_version_after_a_recovery_that_noted_no_skip_counts_as_this_historys`.

**Cost.** More retractions at such an adoption.
