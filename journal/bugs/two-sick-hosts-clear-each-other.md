# Two sick hosts cleared each other

**Found by** a tester (a model) that had not written the code. The bug came in after 0.5.0, and was never released.
Two hosts had the first ranks in turn, and each turned slow in all its jobs, at changing steps. Neither was excluded.

**Cause.** `verdict.rs` took any ranks that were slow elsewhere for a load.

**Fix.** They are no load if they turned slow at changing steps, and on at most two hosts.

The test is `sick_hosts::two_hosts_that_turn_slow_with_the_same_ranks_are_sick_unless_at_one_step` in `crates/cli`.

**Cost.** Not measured. `nodes` passes once more over the incidents. A load that sets in at changing steps, and that only two hosts have had, looks the same and excludes both.
