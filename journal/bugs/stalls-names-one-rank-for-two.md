# `stalls` gives one rank's stall to another (closed)

**Found by** a tester of the clients and answers (a model) that had not written the code. Of two stalls whose waves merged, both were listed as the first rank's in two draws of six.

**Cause.** An absorbed stall was explained by its step's longest wait, which may lie in an earlier stall's wave.

**Fix.** If that wait leads to another rank and step, the stall itself is explained.

**Test.** `several::two_stalls_whose_waves_merge_are_both_listed_and_priced`.

**Cost.** Not measured. One more replay for such an entry.
