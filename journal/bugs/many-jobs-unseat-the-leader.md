# Many jobs left a cluster without a leader (partly open)

**Found by** `benches/watching.py --jobs 200` on 300 one-core servers. A tester of overload (a model) that had not written the code then showed two ways to the same symptom on one machine.

**How it showed.** The bench starts its jobs within 10 s, and failed in both tries.

| Commit | Ranks | Clients were given | What happened |
|---|---|---|---|
| 27020256 | 720,000 | The five voters | Elections began after 12 s, and there were 24. Sixty jobs never opened their traces. The cluster answered again once the load had ended |
| 00872b96 | 360,000 | Other servers | Uploads ended with "cannot reach a majority" |

**Tried,** between the two: no snapshot before a job's first chunk, paced reads of the catalogue, and lookups on a collector. That was not enough.

**Causes** on one machine. None is proved to be the one on 300.

- Once the leader took over 0.25 s, every open call pinged every voter. Each call also had its own read at the leader, and those that gave up came back with another. So the slower the voters were, the more they got.
- Builds entered the queue without limit, and each commit sorted the whole queue three times, on the thread that answers heartbeats.
- The leader's reply to each change had all changes since that was sent, so its work grew by the square of its backlog. 300 servers could have 4,800 there, and past 2,048 a reply has the whole catalogue. This one was found by reading.
- Each look at a run sorted the whole queue again, on voters too.

**Fix.**

- A server has one task that reads and one that listens for the voters (`control/src/touch.rs`). Calls only wait for their outcomes. At most 16 of its clients' changes are with the leader, abandoned ones included, and down to 4 in a large cluster.
- Only the replies to two of those bring the changes. The others bring their outcome, and then share a read. The queue is sorted once for each version that is asked about.
- A server whose leader has just answered does not end its calls because an echo is late. One that sees changes commit says that the leader is busy. It used to say that a majority was gone, and to name `cluster recover`.
- The catalogue keeps each user's jobs of each size in a line (`catalogue/lines.rs`), and admission looks only at the heads. So a commit's work grows with the users who wait, and not with their jobs. A submit still counts the queue once.
- While 1,000 traces wait for their build or first run, or 800 of one user, new traces are refused with a time to retry. A seal is never refused, since the trace may be a job's only record.

**Measured,** once each, with a debug build on a machine that was busy with other work.

| Load | Outcome |
|---|---|
| 70 servers hold 12,800 waiting calls. The five voters share a third of a core, and stand still for 0.6 s | No election, and 90 of 90 uploads opened. The others sent 655 frames a second after the pause, and 675 before |
| The same, for 2.5 s | One election. Every waiting call got 503 once. 37 of 40 uploads opened in the next 20 s, and all 50 after that |
| 200 clients try to upload and seal 8,000 tiny traces on three servers | No election. At most 987 jobs were seen in the queue, the other traces were refused with 429, and all 999 that were taken were built |

66 servers also ran small watched jobs, with five voters that were each stopped for 40 of every 45 ms. The leader committed 30 to 145 changes a second.

| Jobs | Outcome |
|---|---|
| 200, or 400 that knew only the voters, before the replies were cut down | No election, and no refusal for load |
| 600, before that | No election. For 15 s, over 70% of the replies were "cannot reach a majority". The queue was empty 10 s after the load |
| 600, after it | No election. For 10 s, over 80% of the replies said that the leader is too busy. The queue was empty 5 s after the load, and 554 runs were published, for 347 |

In the simulated backlog of 96 changes on six servers, the leader sends each 13 times, and did 74 times.

**Tests.** `scenarios::load`, `catalogue::new_traces_are_refused_...` and `catalogue::admission_from_the_heads_...` in `crates/control`.

**Cost.** A read that finds another under way waits for that one first, so it takes up to two round trips. Jobs of one user and size no longer pass each other where only the later one counts as small. A change beside two others of its server takes a read more. None was timed.

## The elections, traced

`ripplecast-seeded overload` times a burst of 40 imports, and then offers 400 at twice that rate. With voters at about a fifteenth of a core, 200 and 300 servers had one election after another, and so had 70 whose voters were three times slower still.

**Cause.** The leader's control thread runs whatever is ready in the order of arrival. A heartbeat takes several tasks in a row, and each waited behind all servers' calls, until its round trip took over 1 s.
Two things fed that. A reply brought all changes since its call was sent, so it grew with the wait. And a server whose call was late answered each probe with a call of its own.

**Fix.**

- Calls wait in a line (`leader/line.rs`), before their work and before their reply. Eight go on whenever the thread has nothing else to do. A backlog of entries is applied 20 ms at a time.
- A call that has waited for 2.7 s is sent back, and its server tries again for up to 8 s. Its client then gets 503 with "too busy", and so does `cluster status`. Both used to name `cluster recover` at times.
- A late reply names a version in place of the changes, which its server has been following anyway.
- While the line is long, routine probes go out a fifth as often. The voters are chosen anew when members change, and not at every commit.

**Tried.**

| Attempt | Outcome |
|---|---|
| At most 64 changes and 64 reads under way, and two admitted at each yield | No election under load on 70 and 200 servers, but heartbeats still took up to 0.9 s |
| Two calls for each yield, with no limit | Half again as slow on 70 servers, and an election on 300 |
| Sixteen for each yield | Elections on 70. Tokio returns from a yield after 61 tasks, whatever is left, so the line has to look at the clock |

**Measured,** once each, in virtual seconds.

| Servers | Voters | Before | Now |
|---|---|---|---|
| 70 | A fifteenth of a core | 400 jobs took 36 s | 33 s |
| 70 | A forty-fifth | Four elections | None under the load, and 106 s |
| 200 | A fifteenth, and a thirtieth | Elections at a fifteenth | None, and 32 and 71 s |
| 300 | A fifteenth | Elections | None, and 37 s. The slowest heartbeat under the load took 0.32 s |

On 70 real processes, 900 clients opened traces and submitted runs for 40 s, while the voters were stopped for 60 of every 61 ms. The machine had two or three times more work than cores.
Runs beyond the queue's limit got 429, and the first change after the load worked at once. These tries are too few to tell the builds apart.

| Build | Tries | With elections | Said that a majority was gone |
|---|---|---|---|
| Before, release | 8 | Two | In those two |
| Now, release | 4 | One, which was not traced | Never |
| Now, debug | 6 | One, likewise | Never |

Two lighter tries on 66 came first. One had an election, but its clients' own process stopped the voters, for times that were not recorded.

**Tests.** `overload 0` and `overload 2` in `crates/seeded`, of which the second fails without the fix.

**Cost.** Two yields for each call. On three real servers and a busy machine, four alternate tries gave 9,100 to 11,300 reads a second before, and 6,800 to 10,800 now. One change took 3.9 to 4.7 ms, and now 3.8 to 5.0. While calls wait for the leader, a dead server that no peer has complained of is found up to five times later.

## Sparing a crowded leader

With voters at about 1% of a core, simulated clusters of 20 to 50 still elected under this load: the followers ousted the leader for being slow, as they may below 64 servers, and then its successors.
Now a leader tells the voters whenever a call has waited 50 ms in its line, and for 4 s they do not oust it for a late echo. It cannot say so in the echo, which comes too late.

| `overload 7 --servers 20` | Elections |
|---|---|
| Before | The first after 16 s, and eight within 53 s, all by ousting |
| Spared | The first after 214 s, and seven in all. One was by ousting, and the others after over 1 s without a heartbeat |
| Spared, and 2 s more before any election | One, by ousting. Seeds 15 and 23 had three and two |

The last was not kept. It does not close the bug, and the death of a busy leader would then cost every call over 3 s.

The remaining oustings had two causes. A write's time was taken on the busy thread, so the leader seemed to have a slow disk. And commits can fill that thread while no call waits in its line.
The time is now taken where the write ends, and a leader whose timers run late also says that it is busy. Seeds 7 and 15 then had no ousting, and three and four elections, for seven and seven.

Those three seeds still elected, after over 1 s without a heartbeat. Two did so at 222 and 225 s, which pointed at something periodic: Raft's snapshot.
One under 1 MiB was encoded on the control thread, and took such a leader 0.9 to 1.1 s. Every snapshot is now encoded where the log is written.

| `overload SEED --servers 20` | Seeds with an election |
|---|---|
| [Waiting longer for a leader that has lately paused](../paths/patience-for-a-pausing-leader.patch), alone. Not kept | Two of 7, 15 and 23 |
| Snapshots off the thread, alone | None of 7, 23 and 31. Nor of 7, 15 and 23 with [other greetings](large-clusters-grow-roughly.md#the-elections) |

In two of those six tries a job was refused as too busy. The simulation charges nothing for the thread that encodes now; on a real core that thread still competes, but can be preempted.

**Open.** With 40 servers such voters elect again and again, from the joins on. And `why` [comes late](../centre-on-300-machines.md#left) when many jobs end together.
On 44 real one-core machines, [twice a centre's load](../order-on-a-core.md) brought no election. With a forty-fifth of a core, 40 servers had no election.
The elections of real processes above have another cause, since 70 servers oust nobody for slowness. What filled the leader of 300 real machines is in [reads through relays](../reads-through-relays.md).

**Expected failure.** `tests/known_issues/cluster/many-jobs-unseat-the-leader.py`, with 40 servers. Its earlier case of 20 is now a test in `crates/seeded`.
