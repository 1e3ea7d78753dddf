# A deleted trace's tiles stayed while a trace made from it lived

**Found by** a tester of the store (a model) that had not written the code.

**How it showed.** After `restep t` and `delete t`, all 25.9 MB of its tiles stayed.

**Cause.** One test freed packs and cache together, and the packs are shared.

**Fix.** The cache goes once the trace is deleted and no query has it pinned.

**Test.** `steps::a_trace_with_other_steps_shares_its_chunks_and_outlives_the_first` in `crates/cli` now waits for that too.
