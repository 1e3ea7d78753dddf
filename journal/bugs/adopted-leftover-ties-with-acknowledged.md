# After an adoption, a failed upload tied with an acknowledged one

**Found by** a tester of recent fixes (a model) that had not written the code.

**Showed as** "uploads of different bytes raced" for all 10 chunks that an original had acknowledged after its backup, once its restore had adopted it. 0.5.0 was right.

**Cause.** [Retracting all its votes](adopt-after-restore-replaces.md) lost their order.

**Fix.** Retracted votes rank by their terms, below all others.

**Test.** `variants::the_votes_of_one_adopted_cluster_keep_their_own_order`, in `crates/store`.

**Cost.** The votes of two adopted clusters were [ranked too](second-adoption-replaces-first.md), which was a bug.
