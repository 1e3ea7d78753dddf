# Acknowledged bytes were refused after a partial seal (partly open)

**Found by** testers of the store and of faults (models) that had not written the code.

**How it showed.** A chunk beyond a gap, or the declaration of a rank that was cut, got 409 "already holds other data" when it was sent again.

**Cause.** A sealed trace accepted only what its manifests list, and they list no more than each rank's prefix.

**Fix.** A manifest also lists what had arrived and was left out. Those bytes get 200. Anything else still gets 409, which now says whether the key has other bytes or
was not there at the seal. Looking for the bytes in the store instead would have acknowledged a chunk that a lagging server wrote after the cut.

**Test.** `variants::a_trace_that_was_cut_takes_again_…` in `crates/store`.

**Cost.** A manifest may have a second list. Traces that an earlier release cut have none, so they still refuse such chunks, though with the true cause.

**Expected failure.** `tests/known_issues/cluster/resend-refused.py`. It opens a trace that 0.3.0 cut. No fix for those was tried.
