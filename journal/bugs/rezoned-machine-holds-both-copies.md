# A machine counted as two while its zone changed (closed)

**Found by** a tester of the core (a model) that had not written the code.

**How it showed.** Of two servers on one machine, one was restarted with a new `--zone`. The two then made a quorum, and acknowledged chunks were lost with that machine.

**Cause.** A server's own zone came before its machine's.

**Fix.** A machine is in one zone: that of its server which started last. Zones are counted the same way.

**Test.** `catalogue::zones::tests::a_machine_is_in_one_zone_...` in `crates/control`.

**Cost.** The data of all of a machine's servers moves at the first restart, and not at each one's own.
