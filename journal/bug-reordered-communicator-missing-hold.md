# The same members in another order share their independent pairs (open)

**Found by** a tester (a model) that had not written the code, when it checked the fix of [copied-communicator-false-hold](bug-copied-communicator-false-hold.md). Release 0.3.0 has it too.

**It shows** in an MPICH job with two communicators of the same ranks in different orders. A delay that really costs 435 to 494 ms is predicted to cost nothing.

**Cause.** Two ranks that were seen not to wait for each other in one communicator's broadcasts are taken not to in any with the same members, though the order gives another tree.

**Failed attempt.** To key such pairs by the communicator mends this, but gives false holds in a job that copies its communicator in each step. To key them by the ordered members was not tried.

**Test.** `tests/known_issues/answers/reordered-communicator-missing-hold.py` is the expected failure.
