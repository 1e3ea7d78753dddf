# Periodic noise restarted on even steps of several rounds

**Found by** a tester (a model) that had not written the code, when it checked the fix of [crowd-locks-on](crowd-locks-on.md).

**It showed** as 3.2% more added time than with `--noise-clock exact`, on 512 ranks with steps of exactly 147 ms, each three rounds of work and an allreduce.

**Cause.** Whether steps could lock on to the period was judged from the times between fixed cuts. A cut may fall at any collective of a step, so even steps looked uneven.

**What did not work.** Comparing cuts at like places in their steps, or the time for each event. With 23 rounds of 49 or 98 ms in a step, noise still added 2.6% too much, over 32 seeds.

**Fix.** Repeating noise never restarts. That case now adds 648.9 ms on both clocks, where it added 665.6.

**Tests.** `noise::steps_of_many_unequal_rounds_keep_one_clock_with_or_without_marks` and `noise::repeating_noise_has_the_exact_clocks_digests`, in `crates/sim`.

**Cost.** Repeating noise on hundreds of ranks takes as long as with `--noise-clock exact`, and gets its digest. On 200 million events of `ocean`, that took about a quarter more CPU time.
`diagnose` of such a run on 8,192 ranks took 3.1 s for 1.3, once, on a busy machine.
A large cluster loses far more, since one [relay](../relay.md) sets the pace: by its rates, 12 to 40 s for the hour that took 0.7 s on 300 machines. That was not measured.
Such a run of 0.3.0 [keeps only its summaries](upgrade-loses-detail.md).
