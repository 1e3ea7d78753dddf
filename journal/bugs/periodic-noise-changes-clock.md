# Beside periodic noise, a tiny change moves the total by milliseconds

It came with [the fix of restarts](noise-restart-bias.md), whose bug was errors of 15 to 45% of what noise adds.

**Found by** a tester of that fix (a model) that had not written the code.

**How it showed.** Under periodic or coscheduled `--jitter` on few ranks, a `--delay` of 1 us in the last step moved a run of 30 s by -0.5 to +3.2 ms.
And a finding's flags missed its `gain_ns`, by up to 2.7 ms of 2 s. Release 0.3.0 and random noise give 0 for both.

**Cause.** A slow-down or delay made the whole run keep one clock, which is another draw of the noise. A mend is priced with the
restarts of the unmended run, which the finding's flags do not carry.

**Fix.** Repeating noise outside a crowd always keeps one clock, so no change but one of noise or costs moves a restart. That also ends the error of 45% where
`--shorten` brought a lock about.

**Test.** `noise::a_further_change_meets_the_same_repeating_detours`, in `crates/sim`. Four tests there expected such noise to restart. They now expect one
clock for it, and check restarts of periodic noise in crowds.

**Cost.** Such noise on steps of over 100 detours used to restart. It now takes as long as with `--noise-clock exact`, and gets other digests. With 0.3.0 on a busy machine,
coscheduled detours of 100 us on `ocean` (256 ranks, 2,000 steps) took 0.4 and 0.5 s with restarts, and 0.7 and 1.0 s with that flag.
