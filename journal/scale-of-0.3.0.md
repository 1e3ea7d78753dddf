# The hour on 300 and 999 machines, with 0.3.0

These figures are for a whole hour of a job on 65,536 ranks, about 40 billion events, on one-core machines with default settings and TLS. Times are seconds for a whole
command, and a list gives every try, in order. That release's questions read only a sample of such a run, and its periodic noise did not keep one clock.
[Performance](../docs/performance.md) has the current figures.

## An hour of `ocean`

| What | 0.3.0 | 0.2.0 |
|---|---|---|
| Generating and uploading | About 35 | 61 |
| Sealed to first answer | 61 | 83 |
| Random jitter of 2% on node 417 | 0.48, 0.33, 0.27 | 1.0 to 1.9 |
| Periodic jitter on node 417 | 0.26, 0.28, 0.24 | 50 |
| Halos 20% slower | 0.87, 0.80, 0.66; ten more took 0.47 to 0.88 | 3.2 to 4.1 |
| The same with `--protocol ordered`, which gives the same digest | 16.5 | 17 to 18 for the same share on 16 machines |
| Random jitter everywhere | 0.70, 0.66, 0.68 | 3.2 to 4.1 |
| Periodic jitter everywhere | 0.59, 0.68, 0.76 | 13% done after 60 |
| Coscheduled jitter everywhere | 0.64, 0.60, 0.63 | |
| `why` for the stall, from cold | 0.85 | 3.4 |
| `why` for three ordinary steps, from cold | 1.09, 0.75, 0.71 | |
| `stalls`, after two of those | 0.67 | 4.1 to 5.0 from cold |
| `waits` for three ranges of 200 steps, from cold | 3.1, 1.8, 1.7 | 1.5 to 1.9 |
| `waits` for the whole run, from cold | 2.1 | 2.8 to 3.2 |
| `diagnose`, after some of those questions | 14.0 | 67 for a fortieth of the hour, on 8 machines |
| Over HTTP, after all those: the top waits; the heat map by node; by rank; the step chart | 0.80; 0.54; 0.54; 0.03 | |

Every repeat of a scenario gave the same digest. `why` and `diagnose` named the planted stall, and `diagnose`
found nothing else.

From the seal, reading the ranks takes 8 s, numbering messages 8 s, matching them 43 s and the first run 2 s.
In a run on all ranks, the mean server works for 0.3 to 0.4 s, reads for under 0.1 s and never waits for a peer.
`run --json` gives these figures for any run, as `effort` and `busiest_server`. The five voters hold no trace data.

## Twenty users at once

Each user asked without pause for 45 s, a few steps and nodes far more often than the rest, and every run was `--fresh`.
The last answer came after 53 s, which makes 21,900 what-ifs an hour. None failed, and repeated questions had the same answers.

| Request | Answers | Median | 90th percentile | Worst | 0.2.0: 90th percentile; worst |
|---|---|---|---|---|---|
| `why` | 509 | 0.03 | 1.0 | 2.6 | 22; 30 |
| Jitter on one node | 232 | 0.27 | 0.49 | 1.3 | 7; 11 |
| Slower halos, most of it in the queue | 91 | 8.7 | 9.7 | 10.3 | |

## Jobs that are harder to split in time

The same cluster then took `split` and `solver`, each with as many events and a stall in step 300. Further machines were being set up meanwhile.

| What | `split` | In 0.2.0 | `solver` | In 0.2.0 |
|---|---|---|---|---|
| Generating and uploading | About 50 | | About 31 | |
| Sealed to first answer | 413 | 227 | 60 | 84 |
| Random jitter everywhere | 5.4, 5.0, 5.1 | About 100 | 2.4, 2.0, 1.6 | 13 to 14 |
| Periodic jitter everywhere | | | 1.7, 1.6, 1.5 | |
| Coscheduled jitter everywhere | | | 9.0, 8.0, 7.6 | |
| Halos 20% slower | 6.1, 5.8, 5.3 | | | |
| Jitter on node 417: random for `split`, periodic for `solver` | 6.1, 5.4, 4.9 | | 9.2, 9.1, 8.6 | |
| `why` for the stall, from cold | 3.5 | | 2.3 | |

Repeats gave the same digests, and `why` named the planted rank in both. One pass over `split` ended 64 s after the seal.
Nearly all the rest went to matching a few of its 2,654 tasks again, with ever longer warm-ups.

## On 999 machines

The cluster then grew by 699 servers, all started together, while a client asked for slower halos and for the status without pause.
Every call was answered, and every run gave the same digest. All servers were up within 30 s. Meanwhile a Raft leader was elected at least twice,
two runs took 9.0 and 4.4 s, and one status took 9.3 s; other runs took at most 1.5 s. The stored hour stayed on its 300 servers, and took 0.44 to 0.87 s afterwards.

| A new upload of the hour of `ocean` | 0.3.0 | 0.2.0 |
|---|---|---|
| Generating and uploading; sealed to first answer | About 26; 103 | Over 420 together |
| Halos 20% slower | 0.62, 1.04, 0.74, 0.80, 0.77, 0.70, 0.61, 0.62 | 4.9 to 18, on the hour that 300 had stored |
| Random jitter everywhere | 0.45, 0.85, 1.12 | |
| Random jitter on node 417 | 0.52, 0.32, 0.38 | |

The digests are those of 300 machines. The mean server works for under 0.2 s, so the further machines bring no faster answer. The build
met at least two more elections, and one call for its state went unanswered for 10 s.

## Faults on 300 machines

These are from an earlier build of 0.3.0, which kept no spare tiles. A client asked for slower halos 71 times in a row, which took about 1 s without a fault. All 71 runs gave the
same digest, and nobody stepped in but to restart the server that lost power. Each fault was tried once.

| Fault | Runs meanwhile | 0.2.0, where a run took 3.5 s |
|---|---|---|
| A server that holds data loses power, and restarts after 15 s | 0.9 to 1.4 | |
| The Raft leader, which is also the client's first address, is paused for 20 s | 1.6 to 2.3 | 7.6 when it lost power |
| 30 machines, the Raft leader among them, are cut off for 20 s | One run of 23, which ended when the cut healed | One run of 64, for a cut of 60 s |

A run that needs a tile whose [holders](../crates/graph/README.md#where-tiles-lie) are all cut off waits for one of them, or for the tile to be
rebuilt. [The journal](recovery.md#on-separate-machines) has harsher faults, with an earlier engine.

## Not measured

On this many machines: `--memory 1GiB`, faults during an upload, a build or the 20 users' load, slow links or disks,
`coupled`, `hotspot`, a job with no collective, and real programs' traces. With an earlier build, the largest server peaked at 1,581 MiB on `ocean`,
of the 2,989 MiB that `--memory` allowed, and at 3,059 MiB on `split`.

## Method

Each machine was a virtual one with one AMD EPYC core, 4 GiB of memory and 8 GiB of disk. Their speeds
differ by up to a factor of two, a round trip takes 2 ms or more, and their traffic went through tunnels
that use the same core. Servers ran a release build, [with TLS](../docs/access.md). Machine `I` ran its server, and beside it:

    ripplecast generate ocean --name o --ranks 65536 --steps 8500 --seed 1 \
        --stall rank=13344,step=8112,for=300ms --part I/300

`solver` had 400 steps and `split` 516, and on 999 machines there were 999 parts. A further machine, which knew five servers' addresses, timed commands such as:

    ripplecast run o --jitter node=417,share=2% --fresh
    ripplecast run o --slow-comm region=halo,by=20% --fresh
    ripplecast run o --jitter share=2%,pattern=periodic --fresh
    ripplecast why o --step 8112
    ripplecast waits o --steps 8000..8199

"From cold" means that the question had not been asked before. The runs came first, so servers had their tiles in
memory or in the page cache. Each upload and build was timed once, by asking for the state every second. The peak is each
server's `VmHWM`, and no hard limit was set.

The figures of 0.2.0 come from other clusters of the same kind, with round trips of 2 ms, and not from alternating runs. Some are from
builds shortly before that release, with `--memory 1GiB`; [the journal](full-hour.md#release-020) says which.
