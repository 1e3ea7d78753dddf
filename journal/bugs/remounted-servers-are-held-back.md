# Servers that were back on their volumes got no data

**Found by** a tester of [the fix for bare mountpoints](bare-mountpoint-hides-chunks.md) (a model) that had not written it.

**How it showed.** Two of three servers started on bare mountpoints, one after the other, and were remounted. Uploads got 503 with all three up, until both stand-ins were forgotten.

**Cause.** A server that returns was taken for its stand-in's heir. Heirs on two machines are held back, and stand-ins with data on two machines cannot be covered.

**Fix.** One that joined before its stand-in is not held back.

**Left,** as part of that bug. If both old servers had already left the list, they join anew, and nothing tells which of a folder's two servers is on the bare mountpoint.
Either way the stand-ins stay needed, since data may lie hidden under both mounts.

**Test.** `custody::a_server_that_is_back_on_its_volume_…` in `crates/control`.

**Cost.** None.
