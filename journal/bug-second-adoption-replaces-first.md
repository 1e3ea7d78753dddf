# A second adoption replaces the chunks of the first (open)

**Found by** a tester of recent fixes (a model) that had not written the code.

**Shows as** other bytes for 40 chunks of an open trace. The cluster had got them by adopting one restore of its backup, and then adopted another that had different bytes under the same keys.

**Cause.** Nothing votes for an adopted chunk that fills a gap, so the two restores' retracted votes are ranked by terms that have nothing to do with each other.

**No fix was tried.** The cluster could vote for such chunks in a term of its own before the next adoption.

**Expected failure.** `tests/known_issues/cluster/second-adoption-replaces-first.py`.
