# Ousting a slow Raft leader, and sharing what pings find

**Problem.** In `delays`, a Raft leader with a slow link cost a question 2.8 s. Its own tiles clogged the link, so a round trip took 1 s,
and it still led. A silent one cost 1 to 1.4 s for the election and 0.8 s more for the verdict on it. And each server found a paused peer for itself.

| Option | Outcome |
|---|---|
| The leader hands over ([a patch](paths/control-handover.patch)) | Not tried again. It needs four round trips over the clogged link |
| A shorter lease | Not built. It bounds the round trip between voters, and the load that a leader may have |
| Followers poll each other, and one stands at once | Chosen. Nothing crosses the slow link, and it also replaces a silent leader in 0.5 s |

A follower polls when a heartbeat is 150 ms late. A majority must fail to reach the leader in 150 ms, twice, while they reach each
other in 50 ms and write their logs in 150. Reads confirm the leader with a majority and never rely on the lease, so breaking it is safe.
From 64 servers on it is off: a leader that admits 700 servers is busy with no fault, and growth is to bring no election.

A server whose pings go unanswered for 0.6 s now tells the leader, which then judges that peer as it does a job's leader. Those
timeouts fell from 0.5 and 0.4 s to 0.35 and 0.3 s.

| After | Seeds of 81 over 2 s | The worst, s |
|---|---|---|
| Nothing | 14 | 3.1 |
| Recall, quicker verdicts, and polls when a call to the leader is late. The Raft leader happened to lead every job | 6 | 2.3 |
| Polls when a heartbeat is late, and jobs' leaders as before | 1 | 4.0 |
| No job for the server that came up last | 1 | 2.03 |
| No tiles for a holder whose link is bad | 0 | 1.93 |

## Wrong guesses

- I polled only when a call was late. With the job's leader paused nobody called, until the client gave up on it 0.55 s later.
- An ousted leader with a slow link is marked down and then up again, and it got the next job. That was the 4.0 s.
- Followers first judged their own disks by their last write. When all disks turned slow, they had not yet written, and ousted the leader into
  an election that outlasted a call. The test of slow disks caught it. Each now makes a write for the poll.
- Those writes then kept slow disks busy, and Raft's own waited behind them. At 1 s a write, new leaders lost their terms, and the same test took
  53 to 76 virtual seconds on its 4 seeds. A voter whose last write was slow now declines without writing: 38 to 49 s, and at most 55 on 40 seeds.
- With a build's leader judged quickly, a new Raft leader marked one down whose connection was still opening. The test of 300 servers
  caught it. The short timeouts now need a connection that has worked.

## Left

What is nearest to 2 s is work that is done again. A run saves nothing in its first 0.75 s, and one server redoes a lost holder's share of a question.
Ousting has not been timed on real machines.
