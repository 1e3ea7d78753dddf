# A chunk beyond its rank's declared count was refused when sent again

**Found by** a tester of the core (a model) that had not written the code. 0.3.0 has it too.

**How it showed.** A chunk numbered past its rank's declaration got 200 while other ranks were outstanding, and 409 when it was sent again after the seal.

**Cause.** A group's manifest is made once the group is whole, and kept while the trace stays open. Its list of leftovers lacks what came later, and a repeat was judged by that list alone.

**Failed attempt.** A chunk that the list lacks was looked for on the group's servers. A server that wakes after the seal leaves a refused write on its own disk,
which then passed for an acknowledged one: `faults::a_sealed_trace_takes_nothing_new_on_a_server_that_has_just_woken` failed. That is worse, so it was undone.
Making every manifest again at the seal would only narrow the gap. The chunk is no part of the trace, and no client of ours sends one.

**Fix.** The same search, but the leader now confirms that the trace is open before an upload is written, as well as after. So no disk gets a chunk that was first sent after the seal.
The repeat is chosen and saved like any upload, since it may be what a failed one left.

**Test.** `variants::a_chunk_beyond_a_declaration_…` in `crates/store`, beside that fault test.

**Cost.** One more question to the leader for each batch, unless its token needed one anyway. Not measured. Such a repeat can wait for servers that are away, as an upload does.
One that was under way at the seal can be acknowledged after it, and is still no part of the trace.
