# An acknowledgement outlived the disk that gave it

**Found by** the project's own records, and shown on real processes by a tester of the store (a model) that had not written
the code.

**How it showed.** Of five voters, one acknowledged an entry, came back on an old disk, and checked that with three who had
never seen the entry. The leader still counted it, so a confirmed trace was on two disks, and went with them.

**Cause.** Recovery learns nothing from a silent voter, which may hold an acknowledgement or a vote that it has yet to use.

**Fix.** Any majority that the silent one gathers includes a voter that did answer. So those must first have left it behind.
Either a majority commits the restarted server's join without it, or the server has them adopt a vote 1,000 terms ahead and
reads their logs only afterwards, as in the first phase of Paxos. With three voters all answer, and nothing changes.

**Not taken.** Waiting longer only narrows the window. Waiting for all voters would let one dead machine block every restart.
Openraft cannot take back an acknowledgement that it has counted.

**Test.** `histories::an_acknowledgement_does_not_count_...` in `crates/control`. Without the fence, two catalogues have one
version.

**Cost.** Only when a voter restarts while another is away: 0.4 s of waiting, and one election if no leader commits in that
time.
