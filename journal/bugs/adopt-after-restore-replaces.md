# Adoption across a restore replaced acknowledged chunks

**Found by** a tester of the operator's tools (a model) that had not written the code.

**How it showed.** An open trace was restored on new servers, and both clusters took other bytes under the same keys. After `cluster adopt --force`, in either direction, all 40 of the kept side's chunks read as the other's.

**Cause.** [An adopted server retracts](adopt-replaces-chunks.md) the votes of versions that its new cluster has not had. A restored cluster counts from 0 again, so the two seemed to have had each other's.

**Fix.** `adopt` reads the other side's catalogue. Unless both stem from the same restore, or from none, those servers retract all their votes.
A restore saves a vote for each chunk, so that these still outrank what failed uploads left on the original's servers.
[Imports](second-adoption-replaces-first.md) have since replaced that comparison of catalogues.

**Test.** `restores::adopted_servers_replace_no_chunk_across_a_restore_…` in `crates/cli`. No test has such leftovers.

**Cost.** Not measured. A restore stores about 20 bytes more for each chunk. One that 0.5.0 made has no such votes.
