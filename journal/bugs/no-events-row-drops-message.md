# A table's `no-events` row could hide an event, and was exported with another node

**Found by** a reader (a model) of the change that [added the row](tool-replaces-world.md), as two leads. Tests confirmed both.

**It showed** as a `send` row with `no-events` that was accepted without its message. And such a rank on node `spare` was exported on its neighbour's node.

**Cause.** The reader went by the `request` cell alone. The export took the node from the graph, which puts a rank without events beside the rank before it.

**Fix.** The row is refused, with its line, unless its op is `other` and it ends when it starts. The export takes the host from the rank's own chunks.

**Tests.** `table::a_row_that_says_no_events_holds_none` in `crates/formats`, and `record::tools::a_rank_without_events_is_exported_with_its_own_node` in `crates/cli`.

**Cost.** None for a table that Ripplecast wrote. No release had the row.
