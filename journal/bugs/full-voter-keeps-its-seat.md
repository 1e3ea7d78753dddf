# A voter that could not write its log kept its seat (partly open)

**Found by** a tester of the core (a model) that had not written the code.

**How it showed.** One follower's disk of three was full, and about 1,600 runs used up its reserve. It stayed a voter, and `cluster status` named no missing copy of the log.
The other follower then never got ready after a restart, so `delete` could make no room. After the leader's death every call got 503.

**Cause.** A full disk has not failed, so its server counts as up, and any voter that was up counted as a copy.

**Fix.** A server whose log has been stalled for 5 s says so when it is probed. It stays up, since its chunks can be read, but has no vote until it writes again. Another server takes the seat if there is one. [Slow disks](slow-write-unseats-a-voter.md), [drains and zones](drain-leaves-one-voter.md) make exceptions.
Otherwise the status counts a missing copy, and names the disk. This begins once all servers run this release.

**Rejected.** Counting it as down would hide its chunks, and beside one more fault make open traces wait.

**Still open.** Of just three machines two voters are then left, and the cluster waits while either is down. The catalogue no longer fits the third disk, so the only way around that is to refuse new traces and runs as soon as one disk of three is full.
One fault would then refuse the recording of running jobs, where now it takes two.

**Tried.** [Refusing only runs and snapshots](../paths/refuse-runs-for-a-full-voter.patch), while a third voter has no successor and little room. The expected failure then holds. It was not kept, for two reasons that follow from its limits and were not measured.
The reserve is 1 MiB beyond the log's size, so with a catalogue of over 1 MB one full disk would refuse every what-if at once. And new traces would still use up the reserve, after which runs would be let in again.
That is a certain outage in place of one that takes a second fault. A disk that takes no writes is one failed server, and three servers bear one.

**Test.** `full_disks::a_voter_that_cannot_write_...` in `crates/control`. **Expected failure.** `tests/known_issues/cluster/full-voter-keeps-its-seat.py`.

**Cost.** If one of those two voters dies, making room on the third disk no longer ends the wait: it takes that voter's return, or `cluster recover`.
