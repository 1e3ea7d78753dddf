# The main job on 300 machines

**The question.** On one machine the first `why` no longer reads the trace again, and its cost there is mostly CPU time that 32 cores share. What is left when the
hour lies on 300 one-core machines: which parts are serial in 65,536 ranks times 8,500 steps, and does the loss table fit a server of 4 GiB?
The hour's 40 billion events do not fit one machine's disk, and the targets are for this size, so no smaller cluster answers it.

**The run.** Commit 1c07739a without link-time optimisation, TLS, defaults, `ocean` with seed 7, and the client on a machine of its own. Round trips were at least 2 ms,
through tunnels that use the servers' cores, and processors differ by up to a factor of two. [The manual](../docs/performance.md) has later figures.
Each try had another seed or share, so none was answered from a cache. Every `why` named the planted rank. Digests were not compared with another build's.

| Run | Mean server's work, s | Busiest server's, s |
|---|---|---|
| Random jitter on one node | 0.02 | 0.05 to 0.06 |
| On all | 0.31 to 0.36 | 0.37 to 0.51 |
| A slower network, with its range | 0.61 | 0.66 to 0.91 |
| Slower halos | 0.26 | 0.34 to 0.46 |
| Periodic jitter on one node | 0.59 to 0.78 | 1.7 to 2.6 |
| On all | 1.3 to 1.6 | 2.7 to 3.7 |

From the seal, reading the ranks took 5 s, numbering 8, matching 33 and the first run 2. The median server peaked at 830 MiB, and the largest at 1,719.

**What it leaves,** worst first:

1. The recording's table. Its first `why` took 30.7 s, where 13 ns an event would give under 2 s on 295 cores. So most of that is not reading. The likely cause, not profiled, is that each part's outcome has a line for every rank, and is merged in a tree.
2. The table of slower halos takes 3.6 to 4 s, for about 0.5 s of reading. It merges in the same way.
3. Periodic noise. The busiest server works two to three times as long as the mean one, and 2.5 to 4 s more are hand-overs and scheduling. This build lacks the later change that stops the scheduler asking idle groups again for each slot.
4. A `why` costs 0.3 to 0.7 s on one server.

`diagnose` took 0.1 s only because the trace's summary had already asked it. Slower compute, other patterns, many users and faults were not timed.

## The second run

**The question.** The table now goes by strips of ranks, periodic noise by timetables, and slices straight to their builders. Each trades a serial step for traffic among all servers.
On one machine that traffic is nearly free, and 300 servers cannot each have a core. Which phases are left on the critical path when it crosses a real network?

**The runs.** Commit 1c2a053b with timetables, and link-time optimisation, on two such clusters. The first one's logs were lost, so the build and four what-ifs were repeated on the second, with equal digests.

| `ocean` | Run, s | First `why`, s | Both, before |
|---|---|---|---|
| Random jitter on one node; on all | 0.18 to 0.41; 0.56 to 0.73 | 0.21 to 0.30; 0.24 to 0.42 | 0.6 to 1.4; 1.0 to 1.6 |
| A slower network | 0.85 to 1.36 | 0.27 to 0.28 | 1.3 to 1.6 |
| Periodic jitter on one node; on all | 0.35 to 0.43; 1.41 to 2.04 | 0.16 to 0.24 | 5.2 to 6.0; 6.8 to 7.6 |
| Slower halos | 0.50 to 0.83 | **5.6 to 9.9** | 4.8 to 5.0 |
| Slower compute on all or one node, a delay, a mend | 0.15 to 0.81 | **7.7 to 10.7** | Not timed |
| The recording, from its seal | 46 | 19 | 79 |

Timetables did what was hoped. Strips made what-ifs' tables slower, though they had been quicker on local servers: here a byte costs about 40 ns to send and receive, and
talking to 295 peers added 2.5 s to the slowest server. The largest server peaked at 900 MiB.

`split` took about 54 s from its seal, and 19 for the first `why`. Its pairs took 5.7 s for jitter on one node, 9.3 on all, 16 for halos, and 33 for periodic jitter on all, which is still swept in turn.

## The third run

**The question.** A what-if's table now moves only the cells that it changes, and a snapshot costs only its new events. Local servers gave the wrong answer about traffic last time.
Do both hold on a real network, for the hour with its end paced?

**The upload failed twice,** paced and at once. The voters elected a leader every few seconds, and in the first try 280 of 300 clients gave up. To make a fault cost under 2 s, a server that seemed cut off now ended its calls, and clients
sent their changes to a second server. Holders that are jammed by uploads seem cut off, so the batches probably moved on to the voters. With large uploads left out of both rules, the next try took 37 s, with no election.
That failed the simulation's `calls`, so the exception was then narrowed to clusters with copysets. The narrower form has not run on many machines, and no test reproduces the storm. The paced end was not tried again.

[The manual](../docs/performance.md) has that try's figures. Its digests were those of the second run. Reading took 4 s, numbering 8, matching 25, and the recording's first `why` 6.9.
What-ifs were slower for the first minute. We blamed the summary and spare tiles, wrongly: the logs show a second benchmark client, left over from the failed uploads. Slower compute was not timed after idle servers had dropped the recording's cells.

## The fourth run

**The question.** Does the narrower exception keep the upload calm, and how long after a paced end does the first `why` come? And where do `solver`, `coupled` and `hotspot`, which have never run at this size, lose their time?
The storm never showed on one machine, and crews and relays there have no real network to cross.

**The run.** Commit 72d2a609, one try each. Four uploads caused no election. The paced hour had a snapshot every 21 to 27 s, 29 to 34 s old when it came. From the seal it was ready in 11 s, and the first `why` took 11 more. A cold `diagnose` took 4.9.

| Run + first `why`, s | `coupled` | `hotspot` | `solver` |
|---|---|---|---|
| From the seal to ready | 109 | 138 | 64 |
| Random jitter on one node, with the recording's table | Under half done in 40 | 5.3 + 15.3 | 2.6 + 15.8 |
| On all | Under half done in 40 | 11.3 + 0.6 | 1.4 + 4.5 |
| Slower calls | 9.8 + 9.2 | 4.0 + 33.8 | 0.9 + 7.0 |
| Periodic jitter on one node | Two thirds done in 40 | A tenth done in 20 | 1.3 + 1.4 |
| On all | Half done in 40 | A seventh done in 20 | 3.9 + 1.9 |

The largest server peaked at 2,473 MiB.

## The fifth run

**The question.** Noise in jobs without cuts now goes by delay graphs, builds move fewer bytes, and a snapshot's table goes on from the one before. Do they hold on a real network, and what is slowest then?
And can 300 one-core machines follow a centre's 200 jobs, or 20 engineers, while one machine dies? One machine has a tenth of the cores that the centre's events need.

**The run.** Commit 27020256, with round trips of 2 ms or more. Digests were as before. There was no time for the other patterns.

- Two `ocean` hours were ready 52 s after their seals, where earlier builds had taken about 40, and their first `why` took 8.9 and 7.7.
- `--balance` of 400 steps took 3.4 s and its `why` 12.4. `--mend` took 1.3, its `why` 2.9 and its `diagnose` 5.5.
- `diff` of the two hours took 5.6 s, and 2.8 the other way round. Both named the planted stall.
- Of 576 requests of 20 engineers, 99% took up to 18 s. Those were all pairs of slower halos; no other took over 3.5.
- **The centre collapsed.** With 200 jobs, 720,000 ranks and 120 million events a second, the voters began to elect after 12 s, and did so 24 times. Sixty jobs never opened their traces, and in five minutes most faults were not named.
  The benchmark counted 991 alarms and kept no replies. They came 30 to 33 each from 31 jobs, which fits a look every 5 s at a job that is stuck for its silence. Such a look names no rank.

## The sixth run

**The question.** What are the figures of the release for each pattern, and does the centre stand once its clients spare the voters? Then the cluster grows to 1,000 machines: is the hour quicker there, and does growing cause an election?
At that size slices go through proxies and each server has under ten windows, which no smaller cluster shows.

**The run.** [The manual](../docs/performance.md) has the figures. Delay graphs and scouts gained less than one machine had suggested: we expected 8 to 11 s for `coupled` with jitter on a node, and 7 to 20 for `hotspot` with periodic jitter.
`split` with periodic jitter was slower than in the second run, 45 s for 33, on other hosts. The centre [failed again](bugs/many-jobs-unseat-the-leader.md).
The hour did not run on 1,000 machines.
