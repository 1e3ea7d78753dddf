# The same members in another order share their independent pairs (closed)

**Found by** a tester (a model) that had not written the code, when it checked the fix of [copied-communicator-false-hold](copied-communicator-false-hold.md). Release 0.3.0 has it too.

**It shows** in an MPICH job with two communicators of the same ranks in different orders. A delay that really costs 435 to 494 ms is predicted to cost nothing.

**Cause.** Two ranks that were seen not to wait for each other in one communicator's broadcasts are taken not to in any with the same members, though the order gives another tree.

**Failed attempt.** To key such pairs by the communicator mends this, but gives false holds in a job that copies its communicator in each step. To key them by the ordered members was not tried.

**Outcome.** Fixed for new recordings. The agent gives each member's place as the tag of its collectives, or 1 if the ranks ascend, so that copies share their chunks' shapes. Pairs are keyed by the ordered members.
A copy of the world then gets the world's trees too. A new field in the chunks would have needed a new format, and bits of the communicator's id would have made ids collide.
Tables, OTF2 and earlier recordings have no order. Their likeliest graph is as before, and their high end trusts only what the same communicator showed: [possible-edges](../possible-edges.md).
The test is `ends::members_that_are_apart_in_one_order_need_not_be_in_another` in `crates/graph`.
