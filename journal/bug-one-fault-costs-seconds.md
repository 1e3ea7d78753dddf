# One fault can cost more than the 2 s that are the aim (open)

**Found by** the project's own records: [the timed faults](slow-servers.md), and [those of builds](build-on-a-cluster.md#faults).

**Shows as** delays, and never as another result.

| Fault | Cost |
|---|---|
| A call goes to a server that is cut off, from a client that knows no other | 8 to 11 s until its error |
| A change goes to a server just as that is paused | 4 s |
| A pause, a slow link or a slow disk during a large run or a build | 2.6 to 3.1 s on real processes, not timed again since |
| A disk on which only writes hang | About 3 s, by the design |
| From 64 servers on, a slow Raft leader | It is not replaced, and every call waits for it |

**Cause.** A server waits for a majority, and a client for a server, long enough that load and elections fail no call.

**Tried.** A server that gives up on a majority after 1.9 s, in place of 8. Calls then failed with "cannot reach a majority" where the voters were only slow, in the fault test
`scenarios::slow_disks_and_slow_links_still_elect_and_finish` of `crates/control`. So it was not kept: a server cannot tell a cut from a slow majority.

No fix was tried for the other rows. Three tries to show them failed: small runs beside a paused Raft leader lost 1.0 s, no server's hung
syncs cost them over 2 s, and `ripplecast-seeded delays 48..54 --servers 64`, with a slow leader, lost at most 1.0 s.

## The first two rows, mended

"A server cannot tell a cut from a slow majority" was wrong. A slow majority still answers an echo, which needs no disk and no election. So a client's call now ends once neither the leader nor most voters have answered one for 1.2 s.
A client sends a change to a second server too, if the first is unfit and the second is fit. That last condition keeps a client on a jammed link from sending its uploads twice.
`ripplecast-seeded calls` then failed on uploads, which also waited 1 s for their third copy at the paused server. That wait is now 0.6 s.

| Virtual seconds | Before | Now |
|---|---|---|
| The error, for a client that knows only a server that is cut off | 8 to 11 | 1.7 |
| A change to a paused server | 4 | 1.0 |
| An export whose server is cut off midway, with the time to make its first part again | 12.4 | 3.1 |

Two more were found later. A holder whose slow disk answered just after the next was asked was never passed over, which cost a question 4.1 s in `delays`. Being late now counts, whoever wins.
And a voter that had restarted said "ready" before it could vote, so stopping the next of three at once left no leader. It now waits for that, up to 3 s: `the_next_of_three_may_go_…` in `crates/control`.

A tester then found that `unpin`, `retention` and `snapshot` could still take 4.1 s. The second server refuses such a call as late if the client has no version yet, and the client ignored that refusal. It now sends the call there again.

## The other rows

| Row | State |
|---|---|
| A disk on which only writes hang | `ripplecast-seeded frozen` showed it in 3 of 45 seeds: a question waited 3 s to cache totals that it already had. It now waits 0.1 s |
| A slow Raft leader of 64 servers | It costs at most 1.0 s in `delays 48..54 --servers 64`, measured again |
| Large runs and builds on real processes | Open. They have not been timed again on a quiet machine, and the simulation does not show it |
| A server that is paused in the middle of an export | Open: 4 s, by the client's timeouts |

**Expected failure.** None for those two.
