# The stages of a region's visit became steps

**Found by** a tester of the fixes (a model) that had not written the code. It was in no release.

Twelve visits of three stages gave 36 steps, by a fix of [step-region-merges-visits](step-region-merges-visits.md). That fix was undone. The test
is `gaps_after_which_a_visit_begins_again_…` in `crates/formats`.
