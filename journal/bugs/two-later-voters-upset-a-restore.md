# Two later voters that kept their folders could upset a restore

**Found by** a checker of the fault tests (a model) that had not written the code, in simulation.

**How it showed.** Three servers were restored, and two that came after the backup kept their folders and started first. In 6 of 27 runs of that test either the two never
became ready, or a debug assertion of the Raft library failed, "commit vote cannot fail", in a server that had won an election.

**Causes.** Both came from what one later voter told the other, after that had dropped its log.

- It named the lost history's leader. A server believes the highest term that it has heard of, and the restored cluster never reached that one.
- It passed on the lost history's vote, which could be in a restored voter's name. When that voter got it in a reply, Raft took it for its own and went on as a candidate under the lower one.

**Fix.** A server names a leader to others only once it has joined, or if it leads. And a higher vote in a server's own name reaches Raft only as the end of that term, in replies to ballots,
entries, heartbeats and snapshots.

**Tests.** The case is back in `partings::a_restore_holds_although_later_voters_start_first` in `crates/control`, which failed 2 of 12 runs before and none of 132 after.
`a_later_voter_that_has_dropped_its_log_...` lines up the first cause, and failed 12 of 12 before.

**Cost.** A server that reaches only peers which are still starting hears of the leader a little later. That was not measured.
