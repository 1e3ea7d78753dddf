# A read that found a pack gone had only one chunk repaired

**Found by** a tester of the core (a model) that had not written the code. 0.3.0 had it.

**How it showed.** A pack was removed under a running server, and a read found that. `under_replicated` was then 0 with 1 of 64 chunks on that disk, until the next scrub.

**Cause.** A failed read marked only its own record.

**Fix.** If the file is gone or ends early, all records past its end are marked as unreadable. They are repaired, or count again when it is back.

**Test.** `outages::one_read_that_finds_a_pack_gone_or_short_…` in `crates/store`.

**Cost.** One pass over the index of that trace or run.
