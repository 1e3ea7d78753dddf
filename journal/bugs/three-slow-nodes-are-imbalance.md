# A few nodes that were slow in turn, with no step between, passed for imbalance

**Found by** a tester of the clients (a model) that had not written the code. 0.3.0 has it too.

**How it showed.** Three of 64 nodes took twice as long, each for a third of the run. `lost_ns` was 0, and no node was named.

**Cause.** An excess in nearly every step, on changing ranks, is the program's own load unless it stays on a few nodes. That exception wanted five
ranks of a node, and saw only two ranks of each stretch.

**Fix.** Stretches that all ranks of a node begin and end together are faults, if nearly all stretches are such and lie on few nodes.
[A later fix](slow-nodes-in-turn-in-a-small-job.md) gives the bounds.
Single ranks that take turns without a gap stay imbalance: a role that is passed on gives the same rows.

**Test.** `decoys::whole_nodes_that_are_slow_in_turn_...` in `crates/blame`, which also has two loads that move.

**Cost.** A program that hands heavy work from one whole node to the next, among a few, has those nodes called slow.
