# The cure for a home's lost pack did not work

**Found by** a tester (a model) that read the fix of [read-error-deletes-packs](read-error-deletes-packs.md), and had not written it.

**How it showed.** With a sealed trace's pack gone for good, the error advised to import it again, and that failed with the same error.

**Cause.** A missing pack now counts as out of reach, and that error's cure left out that the trace must first be deleted.

**Fix.** It says so. That costs nothing.

**Test.** `a_build_that_failed_for_lost_chunks_…` in `crates/server`.
