# An export waited for a server that is cut off

**Found by** a tester of faults (a model) that had not written the code.

**How it showed.** 20 to 30 s of silence when the server that sent an export was cut off from the others, although the client knew
three healthy ones. The bytes were right in the end.

**Cause.** Two waits. Only fetches of tiles gave up when their server found itself cut off, and reads of chunks did not. Then the client asked the same
server again, with no second one beside it, and lost another 8 s.

**Failed attempt.** Mending the first alone left 19.5 s.

**Fix.** An export that has had no piece for 3 s looks for a majority, and ends if there is none. A download, like any other read, also asks a second server if the first is unfit.

**Test.** `an_export_goes_on_elsewhere_if_its_server_is_cut_off` in `crates/seeded`: 12.4 virtual seconds of silence. The finder's export ends 15 s after the cut, on a busy machine.

**Cost.** None measured. What is left is the 11 s in which any server finds that it is cut off: see [one-fault-costs-seconds](one-fault-costs-seconds.md).
