# A simulated cluster waited for `cluster recover` (the test was wrong)

Seed 23 of `simulation::nothing_confirmed_is_lost_when_old_disks_are_copies`, in `crates/control`, failed once with "no recovery". The catalogue had three voters, one of them down.
Another had been wiped, and the third said that half of the voters had lost their folders. All refused, and none gave a wrong answer.

**What did not find it.** Copies were the first suspect, from the test's name. But 4,000 seeds passed, and so did every repeat of seed 23. Without `tokio_unstable` a seed does not repeat: 40 runs of it had 39 different lists of faults.

**Cause.** Of three voters, one that stays down loses its vote after 4 s, so that the other two can restart. The simulation loses one disk at a time, and waits for three ready voters before the next.
But a voter that is cut off still calls itself ready, and the catalogue lists it until the change has been committed. In between, the simulation could wipe one of the last two. Then Raft has no majority, and waiting is right.
The manual allows the next loss only once no copy of the log is missing.

Wiping the follower at 200 moments around that change gave the same state and words 21 times, with the old check content. Wiping the leader never did.

**Change.** The check now also asks that none of just three voters counts as down. What that leaves out has a test of its own, `a_wipe_while_another_voter_is_down_loses_nothing`: before the vote is taken, the cluster must come back by itself, and
after it by `cluster recover`, each time with all that was confirmed. And `tests/run` now builds with `tokio_unstable`, so that these seeds repeat.
