# A copy's overlapping backup removed its original's

**Found by** a tester of recent fixes (a model) that had not written the code.

**Showed as** an earlier copy of a lone server deleting, with `--keep 1`, a backup with a chunk that it lacked.

**Cause.** Backups that overlap were told apart by the id alone, which [such a copy keeps](backups-share-a-place.md).

**Fix.** They are told apart by the rule for those that follow each other.

**Test.** `backups::meddling::of_a_home_and_its_earlier_copy_that_overlap_at_most_one_gets_the_url`.

**Cost.** None.
