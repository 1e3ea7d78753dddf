# A late delete took a newer snapshot (closed)

**Found by** a tester of clients' histories (a model) that had not written the code.

**How it showed.** A client kept a rolling snapshot `latest`. Its delete lay in a paused server while it repeated the call elsewhere and took a new
`latest`. The server went on, and deleted the new one, although the call gave its version.

**Cause.** Each command had to be put on a list of what it does, and that list ended with a catch-all. Snapshots came later than the list.

**Fix.** What a change has done is now read from the difference between the catalogue before and after it (`catalogue/effects.rs`). So any command
that makes, changes or removes a trace, a pin, the steps, the retention or a drain is noted, and any dated one is taken back if it undoes something later.
The lists stay for what no difference shows, such as revoking tokens that are not there yet, and for replaying older logs.
This changes the effect of commands, so the catalogue and the protocol have version 6. It holds once every member has been upgraded.

**Tests.** `catalogue::effects::tests` in `crates/control`.

**Cost.** Each change compares two tables of traces, which share all that it left alone. A dated one also makes one more shallow copy of the catalogue.
