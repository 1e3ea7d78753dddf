# `node=1` slowed the node called 2

**Found by** a tester of the clients (a model) that had not written the code.

**It showed** on a table whose nodes are 1, 2, 3 and `io`.

**Cause.** One host that was no number had all nodes numbered afresh, and a selector prefers the number to the name.

**Fix.** A host that is a number keeps it, and the others take the free numbers.

**Test.** `model_costs::a_host_that_is_a_number_is_that_node_among_named_ones`, in `crates/sim`.

**Cost.** Such traces get other node numbers.
