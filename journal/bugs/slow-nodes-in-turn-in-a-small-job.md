# Nodes that were slow in turn still passed for imbalance in a small job

**Found by** a tester of [the fix for a few such nodes](three-slow-nodes-are-imbalance.md) (a model) that had not written it. 0.3.0 has it too.

**How it showed.** Three of 16 nodes, or half the ranks of three of 32, took twice as long in turn. Half the run was lost, and `lost_ns` was 0.

**Cause.** The fix asked for whole nodes, and for an eighth of the job at most.

**Fix.** Whole nodes may be a third of the job. Four ranks of a node are enough where such nodes are an eighth of it. Beyond that, work that is
passed on by design is as likely, and gives the same rows.

**Test.** `decoys::whole_nodes_that_are_slow_in_turn_...` in `crates/blame`.

**Cost.** A program that passes heavy work among so few nodes has them called slow.
