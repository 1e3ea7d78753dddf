# Nothing expired while the leader's release stood by

**Found by** a tester (a model) that had not written the code. One server of three is upgraded, and is later elected leader. From then on no trace and no what-if expires. Status is healthy, and nothing is logged, so a trial of some days can fill the disks. By reading, the same holds for an old leader once the new release has the work, and then no graph is rebuilt unasked either.

**Cause.** In `server/src/expiry.rs` only the leader expires traces, and not while it stands by. Nothing moves the lead or the duty.

**Fix.** A leader that stands by expires what needs no engine: what-ifs, and traces that have a summary. The worker with the lowest id then expires too, and rebuilds the graphs. Each expiry is checked again where it commits, so two do no harm.
A worker of 0.7.0 does not know that duty, so a leader that finds a trace with no summary due passes the lead to a voter at work.

**Rejected.** Only passing the lead: in a large cluster all voters may be of one release.

**Limit.** If all voters are upgraded while 0.7.0 still does the work, copies and snapshots with no summary wait until the work moves.

**Test.** `releases::traces_and_their_copies_expire_…` in `crates/server`.
