# What the full hour showed

[Another entry](scale-of-0.3.0.md) has the figures of 0.3.0 and the method. This file has them against their targets, and
then those that came before, on the same kind of machine.

## Release 0.3.0, at 9d9770b

[Another entry](scale-of-0.3.0.md) has these figures. Against 09e3b9d, slower halos went from 0.9-1.5 s to 0.5-0.9, and 20 users got 323 what-ifs where they had
154; [crowds.md](crowds.md) and [lean-runs.md](lean-runs.md) part the gain. `solver` under coscheduled noise went from 49-53 s to 8-9, and
`diagnose` from 12.8 to 14.0, though it got cheaper on one machine. Three things showed only at this size.

**`split` took 413 s to build, against 149.** The warm-ups that see through a stall had needed no second try on short traces. Here the first
pass took 50 s, and then 3, 6 and 17 stretches were matched again, for 24 s, 61 s and about four minutes; the log of that last part was not kept.
The stall was in step 300 of 516. The earlier trials did not record where theirs was, so this may be a worse case and not a worse build.
Each round goes further back on one core, and makes spent slices again.

**699 servers that join at once cost the Raft leader its term.** The whole cluster's simulation, which has no TLS and no contention for
cores, showed no election. Two voters' logs show two elections during the growth and two during the next build. The cause was not looked for.

**999 machines are no faster than 300.** A server works for 0.14 s of a run's 0.6 to 1.0. The rest was not profiled. Matching took 92 s against 43, with those elections in it.

## Release 0.3.0, at 09e3b9d

At `09e3b9d`, on 300 machines with default settings. Seconds, with every try.

| What | Target | Measured | Verdict |
|---|---|---|---|
| `ocean`, sealed to first answer | 10 | 79 | **Missed**; 83 before |
| Random jitter on node 417 | 0.3 | 0.40, 0.21, 0.27 | Met in two of three |
| Periodic jitter on node 417 | 0.5 | 0.29, 0.20, 0.24 | Met |
| Slower halos | 1 | 1.46, 1.16, 1.04, then 1.02, 1.46, 1.39, 0.99, 1.10, 0.91, 1.37, 1.07, 1.04, 1.35 | **Missed** in 11 of 13 |
| Random jitter everywhere | 1 | 1.18, 1.11, 1.11 | **Missed** |
| Periodic jitter everywhere | 1.5 | 1.58, 1.18, 1.33 | Met in two of three |
| Coscheduled jitter everywhere | 1.5 | 1.15, 1.08, 1.09 | Met |
| `why` from cold: the stall; other steps | 0.5 | 3.42; 1.29, 0.87, 0.91 | **Missed** |
| `stalls`, after that `why` | 0.5 | 0.65 | **Missed** |
| `waits`: 200 steps; the whole run | 0.5 | 4.27, 3.61, 4.07; 3.15 | **Missed**, and 200 steps take over twice as long as before |
| `diagnose` | 3 | 12.8 | **Missed** |
| 20 users: `why`; a what-if on one node | p99 1; 2 | p90 2.2, worst 7.0; p90 5.1, worst 8.8 | **Missed** |
| The same: what-ifs an hour | 20,000 | 154 in 55 s, which is 10,000 | **Missed**; 3,400 before |
| Time lost: a power cut; the Raft leader paused | 2 | Under 0.4; up to 1.3 in each run | Met |
| Time lost: 30 machines cut off for 20 s | 2 | 22 | **Missed** |
| Slower halos with `--protocol ordered` | 20 | 16.4, 14.5, 13.8 | Met |
| `split`, sealed to first answer | 15 | 149 | **Missed**; 227 before |
| `split`: jitter everywhere; slower halos | 8 | 7.50, 6.48, 6.75; 7.49, 7.37, 7.53 | Met |
| `split`, jitter on node 417 | 2, and no slower than all ranks | 7.19, 7.07, 6.89 | **Missed**: about as long as all ranks |
| `solver`: random; periodic jitter everywhere | 2 | 2.91, 3.15, 2.87; 2.87, 3.16, 2.76 | **Missed** |
| `solver`, coscheduled jitter everywhere | 15 | Cancelled at 40 when 75% done; 53, 52, 49 | **Missed** |
| `why` from cold: `split`; `solver` | 0.5 | 12.5; 14.0 | **Missed** |
| A server's peak memory: after `ocean`; after `split` | 2,989 MiB | 1,581; 3,059 MiB | Met; **missed** on one server |

The digests were `b2ebab97` and `52963aed` on node 417, `f463bdcc` for halos, and `7dfd84d9`, `bd3c26ed` and `9f402098` everywhere.
For `split` they were `d6dbd07b`, `2d3ead45` and `922dc7b5`, and for `solver` `743846bf`, `52b01c23` and `bd69b3ed`, in the table's order.

**Runs on all ranks.** The mean server works for 0.40 to 0.52 s and reads for 0.04 s at most, so work is now at the
limit of 0.45 s, and over half of the wall time lies elsewhere. Sixteen machines with the same share each took 0.55 to 0.68 s. We did
not split the rest between the slowest machines, the teams and the commits. After the faults, 24 runs took 0.76 to 1.20 s, 0.98 at the median.

**The build** is where it was: 15.4 s to read the ranks, 8.1 s to number and 50.8 s to match. Of 2,200 matching tasks, 173
were started a second time, and five failed. The upload's 45 s are one straggler's: of the 222 clients that
left before the seal or with it, 221 were done in 29 s.

**Twenty users.** 32 heads of teams and 41 tasks were given up as not answering in time, with no fault injected. No answer suffered.

**A paused leader.** Another was elected in 1.1 s. Every later command still took about 0.9 s more until the pause ended, probably because
each new client tried the paused server first.

**A tenth cut off still stops a run.** The cut took machines 240 to 269, a row of names, which by design holds no whole
copyset. A new Raft leader stood after 2 s. But tiles have two copies: one server failed to read windows 4137..4139 from machines 240 and
253, and 4531..4533 from 247 and 250. The run's `effort` has 48 s of reading, 22 s of it on one server. Of the 30, only the
old leader was marked down before the healing. So it seems that the run waited for both holders of a few tiles, while
their chunks were in reach. We did not confirm that by a second trial.

**`split`'s build ends with a dozen tasks.** Reading took 6.9 s, numbering 8.2 s and matching 55.2 s. Then 10 of the 2,655 tasks
were done again after a longer warm-up, in 17.9 s, and then 12 in 51.0 s, with little for the other servers to do.

**`split` and `solver` no longer wait for peers**, by `effort`. The mean server works for 2.8 to 3.3 s on `split`, and for 1.9 to 2.8 s
with jitter on one node. On `solver` it works for 1.05 s and reads for 0.25 s. With coscheduled jitter that is 2.8 s and 0.35 s of 53, while the
busiest server works for 9.7 s and reads 1.9 GB in 16.2 s, so that run is largely serial.

**`--protocol ordered`** had 4 partitions, 59 million data messages and 63,038 null messages. The mean server worked for 10.5 to 11.8 s, so work binds.

### Its figures

#### An hour of `ocean`

| What | This release | 0.2.0 |
|---|---|---|
| Generating and uploading | 45 | 61 |
| Sealed to first answer | 79 | 83 |
| Random jitter of 2% on node 417 | 0.40, 0.21, 0.27 | 1.0 to 1.9 |
| Periodic jitter on node 417 | 0.29, 0.20, 0.24 | 50 |
| Halos 20% slower | 1.46, 1.16, 1.04; ten more took 0.91 to 1.46 | 3.2 to 4.1 |
| The same with `--protocol ordered`: 63,038 null messages, and the same digest | 16.4, 14.5, 13.8 | 17 to 18 for the same share on 16 machines |
| Random jitter everywhere | 1.18, 1.11, 1.11 | 3.2 to 4.1 |
| Periodic jitter everywhere | 1.58, 1.18, 1.33 | 13% done after 60 |
| Coscheduled jitter everywhere | 1.15, 1.08, 1.09 | |
| `why` for the stall, from cold; asked again | 3.4; 0.05 | 3.4; 0.03 |
| `why` for three ordinary steps, from cold | 1.3, 0.9, 0.9 | |
| `stalls`, after that `why` | 0.65 | 4.1 to 5.0 from cold |
| `waits` for three ranges of 200 steps, from cold | 4.3, 3.6, 4.1 | 1.5 to 1.9 |
| `waits` for the whole run, from cold | 3.2 | 2.8 to 3.2 |
| `diagnose`, after those questions; asked again | 12.8; 0.1 | 67 for a fortieth of the hour, on 8 machines |

Every repeat of a scenario gave the same digest. `why`, `stalls` and `diagnose` named the planted stall, and `diagnose`
found nothing else.

From the seal, reading the ranks takes 15 s, numbering messages 8 s, matching them 51 s and the first run 3 s.
In a run on all ranks, the mean server works for 0.4 to 0.5 s, reads for under 0.05 s and never waits for a peer.
`run --json` gives these figures for any run, as `effort` and `busiest_server`.

After all of this and the 20 users below, the median server had peaked at 1,071 MiB of resident memory and the largest at
1,581 MiB, of the 2,989 MiB that `--memory` allowed. No server had over 1.5 GiB on disk. The five voters hold no trace data.

#### Twenty users at once

Each user asked without pause for 45 s, a few steps and nodes far more often than the rest, and every run was `--fresh`.
The last answer came after 55 s. None failed, and repeated questions had the same answers.

| Request | Answers | Median | 90th percentile | Worst | 0.2.0: 90th percentile; worst |
|---|---|---|---|---|---|
| `why` | 230 | 0.05 | 2.2 | 7.0 | 22; 30 |
| Jitter on one node | 118 | 2.2 | 5.1 | 8.8 | 7; 11 |
| Slower halos | 36 | 13.3 | 19.4 | 20.7 | |

#### Jobs that are harder to split in time

The same cluster then took `split` and `solver`, each with as many events.

| What | `split` | In 0.2.0 | `solver` | In 0.2.0 |
|---|---|---|---|---|
| Generating and uploading | 54 | | 34 | |
| Sealed to first answer | 149 | 227 | 61 | 84 |
| Random jitter everywhere | 7.5, 6.5, 6.8 | About 100 | 2.9, 3.2, 2.9 | 13 to 14 |
| Periodic jitter everywhere | | | 2.9, 3.2, 2.8 | |
| Coscheduled jitter everywhere | | | Cancelled at 40; then 53, 52, 49 | |
| Halos 20% slower | 7.5, 7.4, 7.5 | | | |
| Random jitter on node 417 | 7.2, 7.1, 6.9 | | | |
| `why` for the stall, from cold | 12.5 | | 14.0 | |

Repeats gave the same digests, and `why` named the planted rank in both. Of the build of `split`, 69 s went to matching about a dozen
of its 2,655 tasks again, twice, with a longer warm-up. After `split`, the median server had peaked at 1,699 MiB, and one at 3,059 MiB, which is 2% over `--memory`.

## Release 0.2.0

The release itself, `9e84fc9`, with default settings: 83 s from the seal to the first answer, 1.0 to 1.9 s and 50 s for random and
periodic jitter on node 417, 3.2 to 4.1 s on all ranks, 3.4 s for `why`, and the figures that scale.md gives for periodic jitter everywhere,
`diagnose` and 20 users. On 999 machines slower halos took 18, 5.5 and 4.9 s, and an upload and build over 420 s.

The rest is from `5b2fea8`, and for `solver` from `23585ef` with a mend of fixed cuts like that of `1a4ee2e`. Servers had
`--memory 1GiB`, one of the 300 was destroyed during the upload, and each question from cold went to a server that had answered none.

| What | Target | Measured, in seconds | Verdict |
|---|---|---|---|
| Generating and uploading | 120 | 61 | Met |
| Sealed to first answer | 15 | 81 | **Missed** |
| 2% jitter on node 417 | 1 | 0.88, 1.16, 1.38 | **Missed** in two of three |
| Halos 20% slower | 1 | 3.7, 3.3, 3.2 | **Missed** |
| 2% jitter everywhere | 1 | 3.4, 3.6, 3.6 | **Missed** |
| The same on `solver`, 40.7 billion events | 5 | 14.3, 13.4, 13.6 | **Missed** |
| The same on `split`, 40.5 billion events | 15 | Stopped after 14 s; it was 10% done at 10 s. The as-recorded run took 35 | **Missed** |
| `why` for the stall, from cold | 1 | 2.3, 1.7, 2.0; asked again, 0.03 | **Missed** |
| `stalls`, from cold | 1 | 4.1, 5.0, 4.1 | **Missed** |
| `waits` for 200 steps, from cold | 1 | 1.7, 1.9, 1.5 | **Missed** |
| `waits` for the whole run, from cold | 1 | 2.8, 3.2, 3.1 | **Missed** |
| A server's peak resident memory | 1 GiB | 897 MiB; the median server 867 MiB | Met |

Every repeat of a scenario gave the same digest. `why` and `stalls` named the planted stall, and `stalls`
found no other. The 300 servers formed a cluster in about 15 s, and each ended with 1.3 to 2.1 GiB on disk.

From the seal, reading the ranks takes 9 s, numbering messages 11 s, matching them 55 s and the first run
5 s. The last 2% of the windows take 12 s of the matching. Servers spend over 40% of their CPU time
in the kernel. Sealed to first answer is 84 s for `solver`, and 227 s for `split`.

For runs, seconds are summed over a server's tasks and averaged over the servers. Tasks share its one
core, so waiting overlaps with work.

| Run | Servers | Work | Reading tiles | Waiting for peers | Busiest server's work and reading | Tiles read | Frames |
|---|---|---|---|---|---|---|---|
| Jitter on node 417 | 74 | 0.11 | 0.16 | 0 | 0.5 to 1.1 | 1.1 GB | 0 |
| Halos 20% slower | 299 | 1.4 | 0.3 | 1.4 | 2.6 to 2.8 | 31 GB | 208,000 |
| Jitter everywhere | 299 | 1.5 | 0.3 | 1.5 | 2.8 to 2.9 | 31 GB | 208,000 |
| `solver` | 299 | 2.8 | 0.2 | 6.1 | 8.2 to 9.0 | 40 GB | 2.4 million |

So on these cores the work of a dense run is over the target by itself, and the busiest server takes 1.6
times the mean on `ocean` and nearly three times on `solver`.

A client asked for slower halos 28 times in a row, which takes 3.5 s without a fault. All 28 runs gave
the same digest, and nobody stepped in but to restart the server that lost power. The target is at most 2 s lost.

| Fault | Servers marked down | The run that it hit | Afterwards |
|---|---|---|---|
| A machine destroyed 15 s into the upload | That one | | Its part was sent again from elsewhere, and every other part finished by itself |
| The Raft leader loses power for 20 s | That one | 7.6 s: **missed** | Three copies again within 17 s |
| 30 machines, one a voter, cut off for 60 s | Those, after 30 s | 64 s: **missed** | All were up, and the run published, within 5 s of the healing |

The cut held all three copies of 8,160 chunks, and the run did not finish until it healed.

## Two faults that only the full size had

At `9d2ab8d`, eight machines with the same 135 million events each gave no warning of the first, and
little of the second.

| Seconds, three tries | 8 machines, 227 steps | 300 machines, 8,500 steps | The same, mended |
|---|---|---|---|
| Jitter on node 417 | 0.23, 0.25, 0.20 | 9.1, 7.1, 6.8 | 0.88, 0.91, 0.98 |
| Jitter everywhere | 2.5, 2.7, 2.4 | 26.6, 25.0, 25.5 | 3.5, 4.2, 3.4 |
| Halos 20% slower | 2.3, 2.1, 2.2 | 4.6, 3.7, 3.8 | 3.7, 3.4, 3.4 |
| `waits` for the whole run | 1.6 | Over 40, 29, 20 | About 3 |

The eight machines ran a build with the `quick` profile, from a few minutes earlier.

**Fixed cuts went missing.** Noise restarts only at fixed cuts. A meeting became one if its exact count
of calls lay within 4 million of a count estimated from sampled marks, and over an hour of 65,536 ranks
the estimate strays further than that for hundreds of steps. One segment then held about 640 steps, going by the bytes
that one server read. The planner saw few segments and made groups of 25 servers, which waited for 21 s
of the 25. What gave it away: `--slow-compute node=417,by=2%` read the same bytes as jitter on that node,
needs no fixed cuts, and took 0.74 s.

**One server added up all totals.** It fetched 1.1 GB of them for `waits`. Several servers now share that.

So equal times at an equal share of the events, on few machines, do not predict the full size.

## Release 0.1.0

On the full hour and 300 machines, at `01bac7c`:

| | Seconds |
|---|---|
| Generating and uploading | About 60 |
| Sealed to first answer | About 145, of which over 30 went to the last 2% of windows |
| Jitter on node 417 | 11.6, 11.7, 11.6 |
| Halos 20% slower | 9.3, 10.2, 10.2 |
| `why`; `waits` for 200 steps; for the whole run | 1.9; 3.6; 22.7 |

At `2b71c65`, on 32 machines with about 4 billion events, and not repeated since:

| | Result |
|---|---|
| `solver`; `split`, with jitter everywhere | 38 s; 54 and 81 s. Both waited for the network, with at most 7 segments to overlap |
| A machine destroyed in mid-run | 20.0 s instead of 9.6 s, and three copies again within 17 s |
| Three machines impaired: 20 ms and 50 Mbit/s; 2% loss; a disk of 10 MiB/s | 49 and 60 s instead of 9.6 s, mostly reading tiles. Servers were not yet routed around |
| `why` with 20 clients and a run going | Median 0.39 s, p99 3.8 s; 100 of 100 right |
| 20 users submit at once | 2 ran and 18 queued; a small run took 0.54 s |

As processes on one machine with 32 shared CPUs, 191 million events gave the same digest on 300 and on
1,000 servers (`benches/main_job.py --servers 1000 --steps 40 --dir /dev/shm`):

| Processes | Generating to first answer | Runs | Peak of a server |
|---|---|---|---|
| 300 | 10.9 s | 0.85, 0.65, 0.61 s | 682 MiB |
| 1,000 | 12.4 s | 1.67, 0.81, 0.68 s | 846 MiB |
