# An adopted server ended as a copy of another

**Found by** the test of [adopt-replaces-chunks](adopt-replaces-chunks.md), which failed now and then on busy cores.

**How it showed.** A server was adopted from a copy of the cluster. It ended with "a copy of this folder runs as server ...", and did not start again.

**Cause.** Between saving its new identity and restarting, it greeted its new cluster under its old id, which a member there has.

**Fix.** A start whose folder has another id takes part in no cluster.

**Test.** `restores::adopted_servers_replace_no_chunk_…` in `crates/cli`. It needs the race to fail. With eight at once on four cores, five of about 80 runs stuck before the fix, and none of 109 after it.

**Cost.** One comparison for each greeting.
