# Chunks beyond a gap hid lost ones

**Found by** a tester of the store (a model) that had not written the code.

**How it showed.** A partial trace had acknowledged chunks beyond a gap. After three of seven servers were forgotten, 96 of its own could not be read, and status was healthy.

**Cause.** All stored chunks of a trace were held against its seal, so leftovers made up for losses. `unreachable_chunks` was counted the same way.

**Fix.** Of a group that has manifests, only the chunks that they list count. The index keeps that figure until the group changes.

**Test.** `stock::chunks_beyond_a_gap_or_a_declaration_…` in `crates/store`.

**Cost.** The first count after a start or a change reads those manifests. Whatever takes over half a second leaves its trace unchecked until a later count. Not measured.
A group whose manifest cannot be read still counts all its chunks.
