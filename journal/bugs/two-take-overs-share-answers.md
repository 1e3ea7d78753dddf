# A server that gave up its history answered from that history's run

**Found by** a tester of the core (a model) that had not written the code.

**How it showed.** Two halves of a cluster were each taken over, and each made a `run-1000001`. After the cut healed, the servers of the earlier half
answered `why` about the later half's trace with their lost run's rank, until they were restarted.

**Cause.** Open runs, summaries, windows and answers were kept in memory under the run's short name, which [two histories can share](ids-come-back.md).

**Fix.** They are kept under the run's tagged id, as its data on disk is.

**Test.** `take_overs` in `crates/server`, which gets the lost run's answer with the old keys. At first it hung on a busy machine, for [another bug](heir-is-not-found.md).

**Cost.** None.
