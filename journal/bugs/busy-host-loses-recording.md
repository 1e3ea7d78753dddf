# A busy host made `record` give up a healthy spool (partly open)

**Found by** the project's own tests, on a loaded machine: in 3 of 132 runs, a job ran unrecorded since its spool "does not answer".

**Cause.** The 3.5 s for setting the spool up went by the clock. They ran on while the process that does it waited for a core, while the thread that read its reply did, and while the job was suspended.
That time was also taken from the ranks' patience. And a rank that ended stayed for a runnable agent only while the ring held something, not until it was saved.

**Fix.** The waiting thread reads the reply itself, and looks at the other process every 50 ms. Only the time counts in which that is blocked or on a core, so a file system that spins is still given up.
The prolog, the job's entry in the home and the checks after the job wait in the same way. A rank stays for a runnable agent until it is saved, for up to 4 s without a sign of it.

**Limits.** The three runs were not examined, so a blocked disk may have had a part in them. A disk that blocks for 3.5 s cannot be told from one that hangs, and the job still goes first.

**Cost.** On a starved host a job starts later, by the recorder's wait for a core. Nothing was timed.

**Tests.** `record::busy_hosts` in `crates/cli`. A rival on the same core starves the process for 5 s, which gave the same message before the fix.

## Open: a spool that blocks at the start

If it blocks for 3.5 s, the job runs unrecorded, and `record` says so and fails. Going on after the job's start was considered, and not built. Other hosts load the library from the spool, so the ranks could not start with it.
And until the spool has answered, nobody knows whether it holds another job's recording.

**Expected failure.** `tests/known_issues/cluster/busy-host-loses-recording.py`.
