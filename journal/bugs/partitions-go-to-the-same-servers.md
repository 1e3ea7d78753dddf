# Every run with `--partitions` went to the same servers

**Found by** the audit on 72 machines (a model) that had not written the code.

**How it showed.** A few servers were overloaded while the rest idled, and a run that usually took 0.5 s took 16. Its result was right.

**Cause.** The planner took the first workers, which are in the order of their ids.

**Fix.** A run that takes fewer servers than there are orders them by a hash of its id and theirs. A rotation by the run's number was not taken, since the loss of any server would then move all of a run's partitions.

**Measured.** Six local servers made 18 runs in one partition. Of all their CPU time, the busiest had 84% before, and 20% after. That is one try each, of a release build and then a test build.

**Test.** `runs_in_a_few_partitions_spread_over_all_servers` in `crates/server` checks the order, but not that the leader uses it.

**Left.** The choice looks neither at who holds the tiles nor at who is busy.
