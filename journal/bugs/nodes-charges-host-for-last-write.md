# `nodes` charged a host with the program's last write

**Found by** a tester (a model) that had not written the code. The bug came in after 0.5.0, and was never released.
Rank 0 wrote the result in the last step, and its sound host had "held up 6 of its 6 jobs".

**Cause.** `diagnose` lists a rare file call of a few ranks as a stall, and `hosts.rs` charged every stall to its host.

**Fix.** File calls that no other host makes, and that are too rare to have a usual length, are not charged.

The test is `sick_hosts::a_host_is_charged_with_a_write_that_stalls_and_not_with_the_only_one` in `crates/cli`.

**Cost.** Not measured. Each stall takes one look-up. A host that really stalls in such a write is not charged with it.
