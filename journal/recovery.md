# Recovery that cannot become the outage

## The problem

On 300 one-core machines holding 40 billion events, the Raft leader lost power. Three seconds after its
election the next one marked 147 healthy servers down. Repair and tile rebuilding began at once, more
servers missed their probes, and the majority was lost. Six minutes later nothing had recovered.

Reading the code gave a cause for each step.

| Step | Cause |
|---|---|
| The first verdicts | A new leader probed everyone in its first tick. A control call that timed out also closed its connection, so a handshake that took over 1.5 s was begun again and again, and never finished. |
| The load | Repair had no grace period and no rate. A reader skipped holders that counted as down, and tiles without a holder made every server slice its share of the trace again. |
| No healing | Handlers ran to their end after their callers had left. The backlog outlived its reason, and each retry added to it. |

## Choices

Only the chosen options were built. The others were rejected by argument.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Many servers fall silent | Wait 1 s more for each machine beyond two that missed a probe in the last 30 s, up to 30 s | Never marking more than a share down: after a real cut, jobs would wait for ever. Asking a second server to probe: a server that only the leader cannot reach can still commit nothing, so it must lose its jobs. |
| A refused connection | Believed at once | It comes from the other machine, so the leader's own trouble cannot cause it. |
| When a silent control connection is closed | After 4 s, and never while it is being opened | At each timeout, as before: that sees a healed cut up to 4 s sooner, and costs a handshake when both ends can least afford one. |
| The grace period | 5 s for each machine that is down and needed | A fixed one. Short, it does nothing against 147 wrong verdicts. Long, it leaves two copies for minutes after the commonest fault. |
| What waits | Only copying and rebuilding. New writes move at once | Keeping a server as a holder during its grace: two of them would block their groups' uploads. |
| Repair's budget | At the receiver: 8 MiB in flight, 64 MiB/s, and a rest twice as long as each transfer | At the sender: it does not bound what a hundred senders do to one server. A rate alone: no one number suits a disk of 10 MiB/s and one of 2 GB/s. |
| Stopping | A request can be `CANCELLABLE`: its handler is dropped when the caller leaves or the connection ends | A check of the reason in each handler: one for each kind of work, and none of them sees that the caller is gone. |

A server's other threads now run at least 3 steps of niceness behind the control thread. On the 300
machines the compute and engine threads were 2 and 3 steps further behind than now, which on a shared machine
only slowed runs. The leader shares one
round of heartbeats among all reads that are waiting, and servers that have lost touch back off.

## In simulation

`three_hundred_servers_outlast_their_leader_and_a_cut_through_the_middle` runs the control plane and the
stores of 300 servers on a virtual clock, in about 20 s of one core. One machine is destroyed and repaired.
Then the leader loses power, and from then on a connection takes up to 5 s to open.

| Code | Marked down (2 is right) | Copies 20 s or more later (900 is right) |
|---|---|---|
| `01bac7c` | 190 | 1,026 |
| Now | 2 | 900 |

The simulation has no model of cores or bandwidth, and no tiles. So it shows the wrong verdicts and the
repair that they set off, but not the overload that followed. That needed real machines.

## On separate machines

300 servers with one core each, TLS, and the whole hour: 65,536 ranks, 8,400 steps and 80 GB of chunks.
Servers ran commit `d0438ec`, with the release's engine, at `opt-level` 2 without LTO. Without faults a run
took 15 to 17 s. Each row was tried once, and all 18 runs gave the same digest.
[Another entry](scale-of-0.3.0.md#faults-on-300-machines) has later figures.

| Fault | Servers marked down | The run that it hit | Three copies again |
|---|---|---|---|
| A machine destroyed | That one, after 3 s | 23 s | Within 15 s |
| 45 s later, the Raft leader loses power | That one | 16 s, and the next 20 s | Within 22 s |
| 140 machines cut off for 90 s; the leader loses power as the cut heals | Those, after 33 s, until 8 s after the healing | Published 19 s after the healing | Within 35 s of it. Nothing was copied or rebuilt during the cut |
| The tiles of 140 machines deleted; the leader loses power while they are rebuilt | The leader | 320 s, and the next over 90 s | Within 30 s |
| All lose power, and 140 start 15 s late | All were up within 26 s | Two runs, both published within 214 s | Within 55 s |

The fault that had caused the collapse cost a run about 4 s, and marked only the leader down. The old
code was not run again there.

To load recovery itself, the tiles of 140 machines were deleted. About 1,570 blocks were rebuilt in five
minutes, the leader lost power in the middle, and no other server was marked down.

## What is left

- There a rebuilt block stayed on the server that made it, so the run after the rebuild still took over
  90 s instead of 16. It now goes to its holders, which has not been timed at that size.
- Rebuilding one block still slices the whole trace. The budget bounds the harm, and not the work.
- A real loss of 30 machines or more is acted on only after 30 s, and copied only after 150 s or more.
- Bulk writes now wait for a slow write of the Raft log, but the kernel's own writing back of cached tiles
  does not. Thread priorities for I/O were not tried, since most schedulers for SSDs ignore them. On the one
  disk at hand, at 0.5 to 2.8 GB/s, eight writers never held a log write up for over 26 ms, with the rule or
  without. So its gain on a slow disk is not measured.
