# Acknowledged bytes were refused after a partial seal

**Found by** testers of the store and of faults (models) that had not written the code.

**How it showed.** A chunk beyond a gap, or the declaration of a rank that was cut, got 409 "already holds other data" when it was sent again.

**Cause.** A sealed trace accepted only what its manifests list, and they list no more than each rank's prefix.

**Fix.** A manifest also lists what had arrived and was left out. Those bytes get 200. Anything else still gets 409, which now says whether the key has other bytes or
was not there at the seal. Looking for the bytes in the store instead would have acknowledged a chunk that a lagging server wrote after the cut.

Traces that an earlier release cut have no such list, so for them alone the store is asked. The gap itself is still refused. What a lagging server wrote beyond it
may get 200, which is as true of it as of the chunks beside it: it is stored, and no part of the trace.

**Tests.** `variants::a_trace_that_was_cut_takes_again_…` and `variants::a_cut_that_lists_no_leftovers_…` in `crates/store`. The second fix was also tried on folders that 0.3.0 had cut.

**Cost.** A manifest may have a second list. For an earlier release's trace, such a chunk gets 503 while too few of its holders answer.
