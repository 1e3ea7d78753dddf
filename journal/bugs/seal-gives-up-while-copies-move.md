# A seal called acknowledged chunks missing while they moved

**Found by** a tester of the core (a model) that had not written the code.

**How it showed.** Three servers were replaced as a large upload ended. It failed with "chunk 0 of the 11 that rank 2112 declared has not arrived".

**Cause.** The seal asked only the present holders, which were still being filled.

**Fix.** If a group's holders have ever changed, its witnesses are asked for what seems to be missing. If they have any of it, the seal goes by an inventory.

**Test.** `variants::a_whole_trace_is_sealed_before_…` in `crates/store`.

**Cost.** Not measured. In such a group, "not whole yet" takes one more round of calls, and is 503 if the servers that are up cannot tell.
