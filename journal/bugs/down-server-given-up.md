# The one server that had a chunk counted as covered

**Found by** a tester of the store (a model) that had not written the code.

**How it showed.** A chunk was on A and B, and B was off. A came back on an old disk and was drained; or A was lost and forgotten; or a new server got B's address.
B then counted as covered, reads gave 404, and a partial seal dropped the chunk.

**Cause.** Doubt lived in the doubter's memory and left with it, `forget` left no mark, and a reused address was taken as proof of a lost disk.

**Fix.** The catalogue keeps which servers have restarted since the last complete count, and the machines of those that left in that state or were forgotten while needed
(`catalogue/custody.rs`). While such a machine is listed, no server of another is covered, and nothing is called absent without it. Only a new server in the same folder of the same
machine shows that a disk is gone. A server with a damaged copy does not finish its drain until that is made good.

**Tests.** `custody::*` in `crates/control`.

**Cost.** Of two machines that are gone for good, both must be forgotten. Each restart adds one entry to the Raft log, when it has been counted.
