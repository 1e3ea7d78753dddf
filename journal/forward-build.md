# Building forward in time

## The problem

A snapshot was built and run from the job's first event, with two to five surveys, and the sealed trace again. Its manifests listed every chunk so far. So the cost of
watching grew with the job's age, and the hour's first `why` came 73 s after its end. [The rules](../crates/graph/README.md#long-jobs) are in the crate.

## Options

| Option | Verdict |
|---|---|
| Reuse only tiles, by the hash of their slices | Not built. Surveys and slices are 31 to 60% of a build, and more of a snapshot's |
| Restart message numbers at cuts, so that each reel is a trace of its own | Not built. `coupled` has no cuts |
| Freeze all choices after a fixed lead-in | Not built. A small job's costs would come from a few hundred calls, and any job's from its start-up |
| Keep the three passes, take their choices from a lead-in that grows fourfold with the job, and let each go on from the last snapshot | Built first. Each growth rebuilds the job: for the main job that is the whole hour's 46 s at minute 85, and four times that at hour 6 |
| The same, with the next generation built in the background | Not built. It needs two builds of one job at once, and twice the tiles |
| **The same, but a lead-in of 4 million events stays for as long as the job is like it** | No rebuild has more than 70 million events, unless the job changes. The graph stays a function of the trace, and a lost checkpoint costs only time |

## What went wrong on the way

- **The kinds of event that a rank has begun within its step** were lost at a checkpoint. Steps were shorter than the warm-up in every first test. A rank without steps showed it.
- **`coupled` reused nothing,** for two reasons. A later group's phases were numbered after all of the first's, so each new step moved them. Shifting them as tiles are read would have
  meant the same for tallies, totals and checkpoints, so groups now leave room. And its coupler was a group of its own in every other snapshot. I guessed that the sampled steps
  were to blame, and froze them. It was the snapshot's end: the coupler is up to three steps ahead, so it was trimmed to another step, and then no longer had the others' steps.
- **One receive that is never matched,** such as a listener's, made every snapshot read all ranks from their start. Surveys that only look for the end now resume although they would read that half otherwise.
- **Checkpoints stayed where they were saved,** and the next build dealt each group to that server. But idle servers take over tasks, and then read an hour of the group. They now ask the holders of its chunks.
- **Surveys shared slicing's checkpoint,** 14 windows back, which is 43 s of a job of 512 ranks. Reading took 0.7 CPU s a snapshot there, and matching 0.2. Each now saves its own.
- **The benchmark took a hang's start from the hang's own report,** which may be 5 s old. That showed as a `why` 2.3 s before the job's end.
- **The lead-in was chosen by the trimmed length** when a build went on, and by all that had arrived when it did not. Two of the first 50 seeds of the cluster showed other costs for that.

## Found steps

A rule from the first 5% of a job that changes its phase gave 1,046 steps for 19,035. So the sealed trace still reads everything for its steps, and is built again unless it ends each step with
the same call as the snapshots did, which is rare. Snapshots keep the loop of the one before, until most ranks leave it, or the job has doubled while it is small. That also ends their flipping between loops.

## Manifests

At minute 60 the main job has 47 million chunks. Listing them on three holders for each snapshot, for its test whether anything is new, and for each look at the reports would cost more than the new events do.

| Option | Verdict |
|---|---|
| Segments of 64 chunks under the job's own trace, which later manifests name | Not built. Ranks fill them at unlike rates, and nothing could free those of a variant that lost |
| The last chunks in a list, and a hash for the rest | Not built. A checkpoint may lie 2 or 600 chunks back |
| **A chained hash, and two earlier ones for each power of four** | About 150 bytes a rank at any age. A holder lists the chunks after one of those in its own index, and checks them against the last |

## The run

The stretches of shared windows are stored under the job's own trace, since a temporary snapshot's records go with it, and copying them would grow with the job. The run of a snapshot is two passes: the new shared windows, and then the last few.

## Earlier releases

Costs from a lead-in change a long trace's digests, and an earlier release's run gives detail only while its digest stays. So such a trace is still built as a whole, with the clock samples
that were kept then. The release after this one must tell those from traces that were built forward.

## Measured

One run each. The first table is `ocean` with 256 ranks on two servers, in the test profile on a busy machine: the servers' CPU seconds, as medians of seven or eight snapshots.
They leave out the first snapshot at each age, and one rebuild of 2.5 s when the lead-in grew.

| | Minute 5 | Minute 60 | Ratio |
|---|---|---|---|
| Sealing, building and running a snapshot | 0.66 | 0.70 | 1.1 |
| Its loss table and `diagnose` of the last 70 steps | 0.35 | 2.65 | 7.6 |
| Both | 1.0 | 3.4 | **3.3, for a target of 1.2** |

`benches/watching.py` with 100 jobs, 60,000 ranks and `--kill` took 25 cores. That run may predate the fix to the hang's start, so its times may be up to 5 s too short.

| | Measured | Target |
|---|---|---|
| A snapshot's age, median and 95% | 12.5 s and **35 s** | 20 s |
| A slow rank named, 95% | **61 s** | 60 s |
| A hang named | 18 s | 60 s |
| From the job's end to `why` | **12 s** | 10 s |

On a machine with a load of 150 to 400, a slow rank at minute 60 took 114 s.

## A hundred jobs at once

The benchmark now takes all times from the generator's epoch and the finished trace's steps. It counts an answer's age at every second, from the end of its last step.
Before, it took the age that the server stated as each answer arrived, which is less by half a period on average.

| What was wrong | How it showed | Change |
|---|---|---|
| A lead-in needed a million events, so jobs under 400 ranks were built whole for their first five minutes | Only 23 of 91 builds went on from a snapshot | A quarter of that. Lowering it for snapshots alone would have given them other costs than the same steps at once |
| A snapshot queued by the size of its whole job, so old jobs shared the two large slots | By reading | It queues by its new events, and watching has a slot on every two cores |
| Each table judged all cells | See [growing tables](growing-tables.md) | |
| Opening a run was a future of hundreds of kilobytes, which callers held several times | Builds without LTO overflowed their stacks | Boxed. The largest frame fell from 1.3 MB to 0.12 |
| On 300 machines, a snapshot's leader read all 4,096 manifests, and dealt 4,076 tasks a stage | 2.6 s before the first task, and 1.1 to 1.3 s for stages whose tasks take 10 ms | It reads none while no rank has ended, and deals two tasks a server |

These were measured only together: once, on 32 quiet cores, with 100 jobs, 60,000 ranks and a server killed.

| | Median | 95% | Worst | Target |
|---|---|---|---|---|
| A slow rank named | 14.2 s | 24.9 s | 30.0 s | 60 s |
| A hang named | 15.9 s | 19.7 s | 20.2 s | 60 s |
| The answer's age | 14.4 s | **23.6 s** | 38.0 s | 20 s |
| From the job's end to `why` | 1.1 s | 2.5 s | 3.1 s | 10 s |

The servers still took 22 cores, and about a quarter of the machine's time was in the kernel. A second design followed. Snapshots begin just after the ranks' saves, if those come together, and no longer
at a fixed period. Reports are read a group at a time, and a busy cluster gives a snapshot fewer stretches and threads. With 12 jobs and a kill, old and new side by side on a loaded machine,
the median age fell from 7.5 to 5.6 s, its 95% from 12.7 to 12.3, and the cores from 1.59 to 1.51.

With 100 jobs, once and on a new seed, 95% then had a slow rank named in 20.2 s, a hang in 16.8 and `why` in 2.5. The age was 8.4 s as a median, 19.3 for 95% and 30.7 at worst, which is barely within its target. The servers took 20.3 cores.

## 300 machines

The paced hour ran before these changes. Snapshots came every 21 to 27 s and were 29 to 34 s old, and the first `why` came 22 s after the seal.

A centre of 200 jobs and 720,000 ranks then **collapsed** within ten seconds, as the jobs first saved: 25 elections, 60 jobs that never opened, and no fault named. Its clients called the five voters.
Watching added to that load, with about 100 builds of snapshots that had no chunks yet, a question to the leader for each look, and retries every 2 s. A follower now waits for the first chunk,
shares those questions, and backs off. By the number of their looks, 31 jobs were called stuck for their silence, so silence now counts only from the last election or failure to read.
Each snapshot still takes several commits and a call to every server, which a centre would make 20 times a second.

## Real programs

LAMMPS with no marks, minimising and then in dynamics, and a marked C program were each watched for two minutes on a loaded machine. Both sealed traces, of about 90 million events, had the what-if digests of their
spools imported at once. Of five snapshots of LAMMPS, the first and the last took an inner loop of 0.2 ms for the step. The other three and the sealed trace had steps of 21 to 26 ms.
The last may have sought its loop afresh because its lead-in grew, which drops the earlier snapshot's rule. That was not confirmed.

## What is left

1. A snapshot of a small job costs about 1 CPU s, however few events are new. It has 64 groups in three stages, and builds three or four unsettled windows again.
2. Built whole at the end: a trace without marks, one with estimated clocks, and one whose listener is matched or cancelled last. A rank with buffered sends is read again from its start.
3. Slicing goes on only from the start of a block.
4. Of `ripplecast-seeded forward`, 1284 distinct new seeds have passed on three builds: 63 before the growing table was finished, 970 at `ba1d86fa` and 251 at about `c2b87daa`. Their jobs are shorter than an epoch of the table.
5. Building ahead for unwatched jobs, and freeing spent generations of tiles, have no tests of their own. Stretches that a later run replaced stay until the job is deleted.
