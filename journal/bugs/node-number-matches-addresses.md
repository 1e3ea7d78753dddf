# `node=10` selected every node of 10.0.0.x

**Found by** a tester of the connectors (a model) that had not written the code.

**It showed** as all nodes slowed, in silence, where the trace has no node 10.

**Cause.** A host name may leave out its domain, and an address was taken for a name.

**Fix.** An address matches only as a whole.

**Test.** `model_costs::a_host_that_is_a_number_is_that_node_among_named_ones`, in `crates/sim`.

**Cost.** None.
