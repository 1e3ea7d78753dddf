# A refused snapshot came later, and a temporary one went at once

**Found by** a tester of the cluster (a model) that had not written the code.

**How it showed.** `snapshot` failed on full disks, but held its name, and was later filled with steps from after it was taken. A request for a temporary snapshot got one that was removed 3 s later.

**Cause.** A snapshot enters the catalogue before it is sealed, and nothing took it back. The latest temporary one was given out whatever its age.

**Fix.** A call that fails to seal its snapshot discards it. The catalogue does that only while it is unsealed, so one that another try has returned is safe, and it notes no delete, so the call can be repeated.
If that server dies first, the steward seals the snapshot within a minute or else discards it. A temporary snapshot is given again only if it will stay for a minute.

**Tests.** `a_snapshot_is_taken_back_only_while_it_is_unfilled_and_its_call_can_be_repeated` in `crates/control`, and `snapshots::a_temporary_snapshot_that_will_go_within_a_minute_is_not_given_again` in `crates/cli`.

**Cost.** Each request for a temporary snapshot of an ended job builds one. Nothing is taken back until all servers have been upgraded.
