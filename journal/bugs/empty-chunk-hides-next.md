# A chunk of no bytes hid the next one after a restart

**Found by** a tester (a model) that read the fix of [read-error-deletes-packs](read-error-deletes-packs.md), and had not written it.

**How it showed.** A batch with an empty chunk before a sound one was acknowledged. After a restart the sound one gave 404, or 503 once packs were counted.

**Cause.** That fix told a pack's records apart by their offsets, and an empty record has the offset of the next.

**Fix.** They are told apart by offset and id. It costs nothing.

**Test.** `outages::a_chunk_of_no_bytes_…` in `crates/store`.
