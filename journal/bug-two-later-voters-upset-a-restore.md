# Two later voters that keep their folders can upset a restore (open)

**Found by** a checker of the fault tests (a model) that had not written the code, in simulation. It was not tried on real processes.

**Shows as** a failure of `partings::a_restore_holds_although_later_voters_start_first`, in 6 of 27 runs. Three servers are restored, and two that came after the backup keep their folders and start first.
In one kind of failure the three work, and the two never become ready. In the other a debug assertion of the Raft library fails, "commit vote cannot fail", in a server that has won an election.
What follows that in a release build is not known. With one later voter, the test passed 81 of 81 runs.

**Cause.** Not found. The two that stayed unready had dropped their catalogues, and still took one of themselves for the leader, at a higher term than the restored cluster's.

**Tried.** Nothing, for lack of time. Emptying the later servers' folders too leaves no such log.

**Expected failure.** `partings::known_issues::two_later_voters_upset_a_restore` in `crates/control`. It is that test's case with two later voters, repeated until it fails.
