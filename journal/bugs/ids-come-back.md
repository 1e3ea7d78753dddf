# Ids came back, over another job's data (closed, but for devices that are rolled back)

**Found by** four testers (models) of the store, the runs, recovery and the operator's tools, which had not written the code.

**How it showed.** After a take-over, a restore or a lost `control/`, a new trace was sealed from a lost one's chunks before a byte
was sent, `why` blamed the other job's rank, and `waits` gave a lost run's totals.

**Cause.** Packs and caches were named by a counter of the catalogue, and outlived that catalogue.

**Fix.** An id is the counter and 30 random bits, which each leader draws for its term. Two histories share no leader after they
part, so they share an id with a chance of one in a billion. A trace's id is that whole number, so an uploader that outlives its
catalogue gets 404. A run keeps its short name, and its data is stored under the long one. The catalogue lists the tags that it gave out,
and frees only data under those. A recipe's name now follows from the seal, since a trace that was open in a backup can be sealed twice.

Ids of earlier releases have no tag, and stay as they are. A folder that holds such data and has lost `control/` is refused by `--join`,
since nothing says whose the data is.

**Not taken.** Raising the counters, or looking for stray files at the start, misses a server that is away just then. A cluster's id in
each pack misses a restore of the same cluster.

**Tests.** `restores` in `crates/cli`. The two about restores fail on 0.3.0.

**Cost.** Trace ids have ten digits or more, and are no longer consecutive. The catalogue keeps about 8 bytes for each leader
that made a trace, and again for runs. Data of a lost history stays on disk until someone removes it.

**Names.** A take-over, and a leader that starts in a copy of its folder, skip one to nine million runs at random before anyone joins. An embedded home now notes its folder once, and does the same.
Two restores of one backup that make 100 runs each share a name with a chance of 1 in 40,000. A cluster or home that is moved by copying skips too, since it looks the same.
Skips end after about 1,700 of them, so that a number always fits into an id. At first every skip went to the next million, which [a second one repeated](first-restore-repeats-names.md).
The tests are `restores::each_restore_or_take_over_...` in `crates/control` and `restores::a_home_that_is_restored_again_...` in `crates/cli`.

**Where the name comes back:** after a snapshot is rolled back, a backup is unpacked over the folders, or one of an earlier release is restored. A folder that is rolled back to a snapshot is, bit for bit, the folder as it was then. So a name that follows
from the folder is given twice, and only a clock or chance in the names after every start could prevent it. That would end `run-1`, `run-2`, on which
the manual and its users' scripts rely. An earlier release's backup is likewise the same as its folder at an upgrade. Files that are unpacked over a folder might be told by their times, which was not tried.

**Outcome,** by [one cluster id](../one-cluster-id.md), which replaced the fixes and tests above. A file that is put back no longer matches its own birth, and an upgrade skips numbers too. Devices that are rolled back together are [a bug of their own](rolled-back-voters-forget.md).
The test is `founding::a_home_that_is_rolled_back_...` in `crates/cli`.
