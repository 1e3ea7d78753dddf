# A snapshot's end can leave a call without its partner (open)

A snapshot ends with the last step that all ranks have finished. A large send in that step whose receive is posted in the next one is then unlinked, and so is a collective
that its members count to different steps. Its waiting stays in its own time, and may read as a slow transfer. The health report has `unmatched` or `incomplete_collectives`.

Receives are mended: `graph/src/read/owed.rs` keeps the sends that they wait for. The same is needed for posts of receives and for collectives.

Steps that are found, and not marked, also change from one snapshot to the next when a job changes its phase. Twice `diagnose` then led with a stall, which was not verified.

**Expected failure.** None.
