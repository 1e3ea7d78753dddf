# Clusters of hundreds of servers fail the project's own check of growth (open)

**Found by** the project's own records: [the full hour](../full-hour.md), and [a thousand servers](../a-thousand-servers.md).

**Shows as** four elections and calls unanswered for 10 s while 699 real machines joined 300. And from about 300 servers on, a
build of a trace with no cuts gives the busiest server 107 to 192 peers, where the check allows 99. No result changes.

**Cause.** That of the elections was not looked for. The peers come from a window's tiles, which go to up to 64 servers.

**Tried.** At most 24 servers for the tiles between two cuts. In the simulated cluster of 333, the busiest server then had 93 peers for 105, but the build took 12.9 s for 5.6.
All tiles of a trace with no cuts would also have to fit on those servers' disks, however large the cluster. That is worse than the peers, so it was not kept. Nothing was tried for the elections.

Sending those tiles through the slices' proxies left the busiest of 333 with 101 peers, and that build took 17.9 s. The same binary was not run without it, but it did not meet the bound, so it was taken out again.

**Large traces exceed the bound on purpose.** Once each pair of servers has the slices of 100,000 events to exchange, they [go direct](../build-traffic.md), and each of 300 servers
has 295 peers for the build. Through proxies the hour took 33 s to match, and directly 26, though that build also skimmed its warm-ups. A proxy passes on as many bytes as it sends of its own, so the bound cannot be had for free.
The connections are opened while the servers are idle, and the largest server peaked at 900 MiB.

**Expected failure.** `tests/known_issues/cluster/large-clusters-grow-roughly.py` shows the peers: 104 in a simulated cluster of 333. It is deterministic, and takes two and a half
minutes of one core.

## The elections

A join costs the leader's control thread 3 to 5 ms: 450 real servers took about 2.2 s of it, spread over TLS, copies of the members and the rest, with no part above 6%. With a tenth of a core for the leader, that growth brought an election.
The simulation had none because its control threads took no time. `ripplecast-seeded rush` charges those of five voters, and showed three causes.

| Cause | Change |
|---|---|
| A newcomer greeted its contacts again every 20 to 500 ms, answered or not. 195 of them had 9,400 greetings that took over 150 ms | One greeting at a time for each contact |
| Greetings and joins came all at once, and handshakes by a fixed timetable, which gives a late thread a burst | A gap that grows with the thread's lateness |
| Below 64 members, the followers ousted the leader for being slow, which any leader would have been | No ousting within a second of a join |

With voters at about a tenth of a core and 200 servers, the first two together took the slowest call from 1.7 to 0.6 s, and the growth from 6.0 to 4.7 s. They were not timed apart. At a fifteenth there was still one election, until greetings were paced too. The third alone did not prevent it, since no join had been committed yet.
Whether that is all on a thousand real machines has not been measured.

With voters at a forty-fifth of a core, 65 newcomers still bring an election in some schedules of `overload 2`, before its load begins. The leader's thread then goes mostly to their connections and greetings, which
[its line](many-jobs-unseat-the-leader.md#the-elections-traced) does not hold back. No fix was tried. The line left `rush` as it was: 7.6 to 7.7 s in three seeds, for 7.8 to 7.9.

Later, the growth of `overload` from 5 to 70 servers was counted by itself. Each cell is one schedule's elections, and the seed sets the voters' share of a core.

| Voters | As it is | [One greeting at a time](../paths/one-greeting-at-a-time.patch) | That, and [patience](../paths/patience-for-a-pausing-leader.patch) |
|---|---|---|---|
| A forty-fifth | None in four schedules | None | |
| A seventy-fifth | None | 1 | |
| A ninetieth | 12 | 3 | None |
| A hundred and twentieth | 17 and 20 | 12 and 16 | 4 and none, but only 40 were ready when the tries were ended |

Greetings were most of the slow calls, but with fewer of them the leader's time went to asking for the time, joins and probes. Neither patch was kept: both only move the share of a core at which it begins, and patience delays every failover after a pause.
