# Chunks that had outlived their first trace were not repaired on full disks

**Found by** a tester of the core (a model) that had not written the code.

**How it showed.** With disks over 90% full and one server dead, a `restep` whose source was deleted stayed on two copies.

**Cause.** Repair evicts no tiles for an import that may yet be refused, and a deleted trace passed for one.

**Fix.** An upload that is not open is no import once any trace has been built from it. That covers a deleted job's snapshots too.

**Test.** `build::chunks_that_outlive_their_first_trace_…` in `crates/server`.

**Cost.** None known.
