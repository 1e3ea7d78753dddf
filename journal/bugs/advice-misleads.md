# advice-misleads

**Found by** a tester (a model) that had not written the code.

**How it showed.** A load in ten regions "did not pay" to balance, and gains 37%. Fixed weights for a random load "gained 265 ms", and gain nothing. A barrier that guards `MPI_ANY_SOURCE` receives was to be removed, with no word of them.

**Cause.** Past eight regions all compute was balanced at once, which made an empty rank's even work 80 times as long. `--balance` evens out each step, and was always worded as fixed weights. Barriers had one wording.

**Fix.**
- The seven costliest regions get a clause each, and one more lists the rest. Even regions are never selected.
- Fixed weights are named only if the run gains at most a quarter more than the busiest rank's whole compute lies above the mean rank's, from the loss table. Otherwise the line names balancing in each step, which is what its run does, and says what weights would gain.
- A trace has a message's sender and tag, and not what its receive asked for, so a job with wildcards and its twin without give the same trace. Where the steps have messages, the advice itself now has the condition, which is true of both.

**Failed attempt.** Taking the steady part from the finding. That covers only the ranks that stand out, so a load that stayed was said to move.

**Cost.** One more question to the holder of the loss table, where a load is uneven. It reads each rank's sums once, and returns a number for each set of peers and region.

**Tests.** `crates/cli/tests/cli/advice.rs`: `a_load_in_many_regions_is_shared_in_just_those`, `weights_are_advised_only_for_a_load_that_stays`, `a_barrier_among_messages_may_guard_wildcards`.
