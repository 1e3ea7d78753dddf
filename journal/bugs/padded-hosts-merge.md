# Hosts `01` and `1` became one node

**Found by** a tester of the clients (a model) that had not written the code.

**Showed as** 2 nodes for a table's 4, with no warning. `node=01` slowed host `1` too.

**Cause.** The build gave a host that parses as a number that number, whoever else had it.

**Fix.** Of several spellings, the shortest keeps the number, and the others take free ones as named hosts do. A padded host that is alone keeps its number, as before.
In a scenario, a padded name that a host has is that host.

**Test.** `scenarios::hosts_that_differ_only_in_leading_zeros_are_other_nodes`.

**Cost.** None for other traces.
