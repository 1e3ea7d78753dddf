# A chunk beyond its rank's declared count was refused when sent again

**Found by** a tester of the core (a model) that had not written the code. 0.3.0 has it too.

**How it showed.** A chunk numbered past its rank's declaration got 200 while other ranks were outstanding, and 409 when it was sent again after the seal.

**Cause.** A group's manifest is made once the group is whole, and kept while the trace stays open. Its list of leftovers lacks what came later, and a repeat was judged by that list alone.

**Fix.** For a whole rank, a chunk that the list lacks is looked for on the group's servers.

**Test.** `variants::a_chunk_beyond_a_declaration_…` in `crates/store`.

**Cost.** Refusing such a chunk takes one more round trip, and is 503 while those servers cannot tell.
