# The first `why` about a what-if with jitter

## The problem

With the table stored, the first `why` under jitter on all ranks still took four times the CPU of one under jitter on one node. A profile
put the rest in the stall's reach: any shard with noise was compared event by event, so all 4.7 million events of the window were read and timed twice.

A question must simulate its window twice, as it was and without the stall. A run of 24 such windows takes 0.45 CPU seconds, so the floor is about 0.04.

## Changes

`benches/main_job.py --steps 24 --servers 3 --threads 4 --seed 1`: `ocean` on 65,536 ranks. The machine was overloaded, so these are the servers'
CPU seconds, of two or three repeats, in a build without link-time optimisation. The builds were timed one after another, and not alternately.

| First `why` | Random jitter | Periodic jitter |
|---|---|---|
| Before | 1.36 to 1.57 | 1.67 to 1.68 |
| A noisy shard that the delay reaches only at the cut is compared by its waits | 0.38 to 0.42 | 0.37 to 0.44 |
| And the recording's table is decoded once on a server, and not for each run | 0.25 to 0.27 | 0.31 to 0.44 |

The first change is exact: if all of a shard's waits have the same times in both runs, so has its noise. Shards now also run side by side, which was not timed by itself.
60 answers about five patterns under four scenarios kept their sentence, causes, chain and reach.

On 256 ranks and 8,500 steps, a `why` took 0.06 to 0.22 s and a later `stalls` 0.07 s, and no part that grows with the steps showed in a profile.

## Not built

| Option | Why not |
|---|---|
| Measuring lateness only at waits | It needs no events at all, but changes `time_lost_ns` under noise |
| Taking the gain from the detailed replay that the reach needs anyway | It saves one of five passes over the window |
| Spreading one window over its holders | It would matter on one-core servers. Each trial would need a round trip |

A shard that the delay reaches before the cut is still compared event by event. So a job with many collectives in a window, such as `solver`, gains little under noise.
