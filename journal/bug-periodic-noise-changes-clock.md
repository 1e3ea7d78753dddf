# Beside periodic noise, a tiny change moves the total by milliseconds

**Open.** It came with [the fix of restarts](bug-noise-restart-bias.md), whose bug was errors of 15 to 45% of what noise adds.

**Found by** a tester of that fix (a model) that had not written the code.

**How it shows.** Under periodic or coscheduled `--jitter` on few ranks, a `--delay` of 1 us in the last step moves a run of 30 s by -0.5 to +3.2 ms.
And a finding's flags miss its `gain_ns`, by up to 2.7 ms of 2 s. Release 0.3.0 and random noise give 0 for both.

**Cause.** A slow-down or delay makes the whole run keep one clock (`crates/sim/src/model.rs`), which is another draw of the noise. A mend is priced with the
restarts of the unmended run (`what_if.rs`), which the finding's flags do not carry.

**Tried.** Nothing.

**Expected failure.** `tests/known_issues/answers/periodic-noise-changes-clock.py`, for the delay.
