# A scan was exported in the order of world ranks

**Found by** a tester of the clients and connectors (a model) that had not written the code.

**Showed as** a GOAL schedule that deadlocks, for a communicator in reverse order.

**Cause.** The writer never read the place that a scan's tag gives.

**Fix.** It orders the members by it.

**Test.** `export::a_goal_scan_goes_in_its_communicators_order`.

**Cost.** One sort for each communicator with scans.
