# Two upload calls killed server after server

**Found by** testers of the store and of the clients (models) that had not written the code.

**Showed as** 3 of 5 servers past 3 GiB under `--memory 1GiB`, and again after each restart, from a header with
4,294,967,295 ranks and a cut.

**Cause.** Nothing limited `ranks`. A seal lists every group of 16, and each steward in turn tries again to seal a
closed trace.

**Fix.** The door refuses a count outside 1 to 2,097,152. A seal makes the same check first, so a cluster that already
holds such a trace starts, and says to delete it. The log's own rule is unchanged, since old entries must replay as they
did.

**Test.** `door::too_many_ranks_are_refused_also_in_a_trace_that_an_earlier_release_opened`.

**Cost.** None.
