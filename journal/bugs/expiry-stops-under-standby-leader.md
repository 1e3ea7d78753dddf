# Nothing expires while the leader's release stands by (open)

**Found by** a tester (a model) that had not written the code. One server of three is upgraded, and is later elected leader. From then on no trace and no what-if expires. Status is healthy, and nothing is logged, so a trial of some days can fill the disks. By reading, the same holds for an old leader once the new release has the work, and then no graph is rebuilt unasked either.

**Cause.** In `server/src/expiry.rs` only the leader expires traces, and not while it stands by. Nothing moves the lead or the duty.

**No fix has been tried yet.** The likeliest has a leader that stands by pass the lead to a voter at work.

**No expected failure.** It needs the binary of an earlier release, which CI does not have.
