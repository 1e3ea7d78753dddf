# One fault can cost more than the 2 s that are the aim (open)

**Found by** the project's own records: [the timed faults](../slow-servers.md), and [those of builds](../build-on-a-cluster.md#faults).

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

## Exports

Giving up a quiet server sooner was rejected: a busy one would lose all its work. So a second server is asked in mid-reply, and whichever first sends new bytes goes on.
In `ripplecast-seeded export`, a cut now costs 1.4 s in place of 3.1, and a pause 1.6 s. By the old timeouts that was over 4.

## Large runs and builds, on a quiet machine

`ripplecast-faults delays --steps 60 --seeds 24`, and `--builds 900 --ranks 8192 --steps 100`, with ten idle cores for each cluster and one round for each of 21 faults and victims. 20 large runs lost at most 1.5 s, and 19 builds at most 1.8 s.

A worker's slow link cost one build **22 s**. That worker took all its peers for slow, kept the only copy of its tiles, and reported its task done. The first run then fetched them through its link.
Making tiles again whenever their holder is slow was rejected, since a busy cluster would do that all the time. Now a builder's own copy counts only once some peer answers a ping promptly. Otherwise its task waits, and gets a backup.
Nine rounds then lost 0.5 to 0.9 s. No seed was found that shows this, so only that command tests it. Clusters of over 48 servers keep the old rule, and were not tried.

## Snapshots

A tester of faults (a model) showed that one paused server made a snapshot take 12 to 14 s. The inventory gave it 5 s, and the seal then waited 10 s for its greeting, although it had been marked down.
Now the inventory goes on without a server that answers no ping, if the others are proof enough. Every call of the store ends once its server is marked down.
That still left 11 s in one of two tries, since a hedged call could begin after the marking. So a call to a server that is down also ends if that answers no ping.

Fifteen snapshots beside a paused server then took 1.3 to 2.0 s, and 0.4 to 0.6 without, in a debug build on a busy machine. The test is `a_prefix_does_not_wait_…` in `crates/store`.

## A zone that is cut off with the leader

In `ripplecast-seeded zones 1`, an upload lost 8 s. Its server was cut off together with the old leader, took that one's echo for a sign of a majority, and let calls run into their time limit.
Now only most voters' echoes count, or a leader that answers calls. Such a server ends its calls within 2 s, and one that reaches only a working leader still serves: `a_server_that_hears_only_its_leader_…` in `crates/control`.
The cost is a 503 from a server that is cut from most voters, if its leader also takes over 1.2 s to answer.

## Two silent servers in a client's list

A client asked only the next server in its list beside a silent one, so a lost zone that had both cost its whole patience with each. It now takes the first of the next four that says it is fit. Agents still ask only the next, to spare a busy cluster.
In `ripplecast-seeded calls 40..80` a call goes to a zone that fails, and takes 1.1 to 2.5 s. Those seeds were not run with the old client, but `a_change_goes_past_several_unfit_servers_…` in `crates/api` fails with it.
Whole pieces of work showed no gain: in `zones 0..3` they took up to 7.6, 9.5 and 9.8 s before, and 8.7, 8.3 and 9.9 s after, against 2.8 to 4.4 without a fault.

## Runs in rounds

`delays` lost up to 3.4 s in seeds 4, 31, 34, 61 and 64 once its noisy run went in [rounds](../finding-starts.md). It passes again because five servers now relay that run, which mends nothing on larger clusters.
With each round's trials saved, 1 of 26 seeds of runs lost over 2 s on ten servers, and 1 of the 12 likeliest on eight. No digest changed. Killed and destroyed servers cost at most 1.0 s, which CI now holds on ten servers.

[One chain of trials](../finding-starts.md#one-chain) closed that. The run takes one pass where it took two, saves each trial as it ends, and goes the same way on any number of cores, so a new leader goes on from what was saved.
54 seeds each on 8 and 10 servers and 27 on 30 lost at most 1.54, 1.43 and 1.45 s. That job has cuts and small states. A swept run must unpack its slabs again under a new leader, which was not timed.

## Right after a large build

Until a lull has made the copies, one server has each tile. A second reader (a model) hit one of four local one-thread servers just after the build of `ocean`, 1,024 ranks and 5,000 steps, and ran `--slow-comm by=20%` twice.
A calm run takes 0.2 to 0.8 s. These are seconds in three alternating rounds, at a load of 8 to 25 on 32 cores. All digests were the same.

| The server is | `c611380e`, first run | Second | With `41777548`, first run | Second |
|---|---|---|---|---|
| Killed | 6.2, 4.9, 5.4 | 0.4, 0.4, 0.3 | 6.2, 6.5, 5.5 | 0.3, 0.3, 0.3 |
| Paused | 8.7, 5.6, 8.1 | 0.3, 0.3, 1.4 | 7.8, 6.6, 7.0 | 0.4, 0.3, 0.4 |
| Stopped for 95 ms in every 100 | 0.9, 1.5, 0.9 | 0.4, 0.9, 0.4 | 5.0, 6.0, 5.2 | 4.2, 4.8, 4.1 |

The last row is the price of [keeping tasks with their tiles](../slow-servers.md). Runs no longer copy tiles by the way, so each pays it again. That change was kept, since on real links the moves made runs slower.

## Surveys

On eight one-thread servers in teams of two, each server in turn was killed or paused during surveys of all four kinds of changed graph, at a load of up to 100. In 64 runs, of which 61 were hit before their survey had ended, digests and ranges were those of one process.
The longest took 3.2 s with a kill, and 5.5 s with a pause. In `ripplecast-seeded surveys 0..16` a kill costs at most 2.4 virtual seconds, and a pause 4.2. That check holds the results and not the times.

## What stays open

| Fault | Costs | Why | Expected failure |
|---|---|---|---|
| An export's server fails late | 1 s, and the time that the export had taken | The next makes it again up to the break. A Parquet file's footer describes all before it | `one-fault-costs-seconds.export` |
| A builder or a build's leader fails | 3.1 s for a one-way cut on real processes, and up to 4.9 s in `large-delays` | Its task is done again whole, after a second of silence | `one-fault-costs-seconds.build` |
| A zone is lost | In `zones 0..12`, an import with two runs and two questions lost up to 8.4 virtual seconds | In the two worst, the upload took 8 s for two silent servers, which is mended. Since then `zones 0..3` lost about 5.5 s, for reasons that were not looked into | None |
| A builder has a slow link, among over 48 servers | Perhaps still 22 s | The rule above needs a prompt ping, which a large build's busy links do not give. Not tried | None |
| A tile's only holder dies or is paused, right after a large build | 5 to 9 s | The others build its tiles again | None |
| That holder is very slow | 4 to 6 s in each run, until the copies are made | A task waits up to 6 s before it goes to a server that lacks its tiles, however fast the network is | None |
| A large run's leader has a slow link | 3.7 s in one round | Probably since every task's results go to it, and nothing replaces a leader that answers | None |

**Expected failure.** `one-fault-costs-seconds.export` and `.build`. Slow links, zones and only holders have none.
