# A tracer's flush made all polls before it a fixed cost

**Found by** a tester of the clients (a model) that had not written the code. 0.5.0 has it too.

**Showed as** 3.5 ms back for the removal of a stall of 100 ms, with no range, after one flush of 20 us in the loop that waited for it.

**Cause.** A flush could not lie in a pause, so the loop was given up.

**Fix.** It may, and its time is left out of the pause's length. Taking every flush for waiting would hide one during which the message came, and call it a slow transfer.
A first attempt kept only those in the last 100 us, and a second tester (a model) showed a transfer that took longer after one.
So a long one that polls do not outlast stays the rank's own, with the polls before it, and the range's low end has the other reading. That end also leaves out a first call that stands for many polls.

**Tests.** `a_spin_survives_a_flush_…` in `crates/graph`, and `a_long_flush_that_ends_a_spin_may_be_waiting` in `crates/sim`.

**Cost.** Not timed. It is one more pass over a pause's few calls.
