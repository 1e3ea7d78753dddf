# An order on each core

**Problem.** Beside 200 running jobs, [the main job took 3 to 11 times its quiet time](centre-on-300-machines.md), although the median machine was only 61% busy.

**The question for real machines.** With each server carrying a centre's load, is a what-if within twice its quiet time once looks step behind it, and where does the rest of a core go?
One machine cannot say: its loopback costs a tenth of a real network, and its cores are shared with other programs. 44 one-core servers with 106,000 ranks carry the same load each.
A second try asks the same while the jobs end, whether twice the load brings an election, and how soon 2,048 hosts that end at once are sealed.

## Causes

- **A run's threads came last.** On one core they went to nice 16, so that questions would outweigh them. Looks ran at 7 and 10, and builds at 4. By the scheduler's weights, a run beside one look had a fifth of what was left, and beside a cut an eighth.
  A run waits for its slowest server, and most servers have a look at some moment of it. In a profile of two servers during the what-ifs, looks had 27 and 41% of the core, and the run 10 and 8.
- **Uploads are not it.** With the machine's tunnel, they took 13% of a core on a server that had no look.
- By reading: a summary inherited its user's claim, two large builds could hold both large slots, and uploads used up the ration of reads that a user's command needs.

## Options

| Option | Verdict |
|---|---|
| Fixed priorities, with looks at nice 19 | Not built. [Looks at 15 starved](watching-excerpts.md) on a shared machine, as they would beside a job under `record` |
| Short pieces that check for urgent work | Not built. Every loop of builds and looks would need checks, and a piece that waits holds its memory and locks |
| Holding uploads back during a run | Not built. It could gain an eighth, and would delay the reports that show a hang |
| Threads step back while more urgent work wants their cores | Chosen. The claim that each task carries says how urgent it is |

Only root may raise a priority, so a thread that has stepped back stays there, and pools of such threads are replaced. A new thread inherits its starter's priority, so those threads start none.

## Measured

44 one-core servers held 700 steps of `ocean` with 65,536 ranks. `benches/watching.py --jobs 60 --ranks 105600 --calm 20` ran on three clients. These are seconds for a what-if and its first `why`, on the same machines.

| | Jitter on a node | Slower halos | Jitter everywhere |
|---|---|---|---|
| Quiet, both builds: the range of all tries after a first | 0.40 to 0.59 | 0.50 to 0.86 | 1.11 to 1.41 |
| Beside the jobs, before | 0.85, 0.70, 1.05 | 1.73, 1.65, 2.08 | 7.39, 5.70, 5.24 |
| With looks and builds at nice 19 | 0.61, 0.90, 0.80, 0.72, 0.61 | 1.24, 0.97, 0.64, 0.79, 1.03 | 2.93, 2.03, 2.13, 1.70, 2.47 |
| The same, while the jobs end and are built | 0.68, 0.82 | 1.35, 2.00 | 5.49, 3.94 |

So nice 19 is enough for looks, and not for a crowd of builds. Our reading is that a server then has a dozen such threads, which together weigh as much as one run's, and that their bytes are moved at a high priority.
Background threads therefore now go to `SCHED_IDLE`, a fifth of that weight, and fetch no slices beside a user's work.

The second try had that, on 44 other machines. It did not time the two changes apart.

| | Jitter on a node | Slower halos | Jitter everywhere |
|---|---|---|---|
| Quiet | 0.38, 0.35, 0.31 | 0.42, 0.44, 0.42 | 1.08, 1.05, 1.04 |
| Beside the jobs | 0.49, 0.72, 0.66, 0.49, 0.58, 0.45 | 0.94, 0.81, 0.61, 0.81, 0.91, 0.70 | 1.64, 2.18, 1.78, 1.84, 1.54, 1.50 |
| Beside twice the ranks | 1.47, 0.93 | 1.20, 0.74 | 3.29, 2.78 |
| As those end, with 30 to 60 traces building | 0.89, 0.66, 0.91 | 1.84, 0.71, 1.26 | 5.62, 1.76, 1.94 |

Beside the jobs, the medians are 1.5, 1.9 and 1.6 times the quiet ones, and the worst tries 2.1, 2.2 and 2.1. At the usual load the what-ifs came just before the first builds, so that case is not measured.
The 5.62 s was not traced. It began as half of the jobs had ended and the others were ending.

| Seconds: median, 95%, worst | The centre's load | Twice that |
|---|---|---|
| A slow rank is named | 12.5, 20.5, 55 | 22, 59, 82 |
| A hang is named | 14.4, 16.1, 16.7 | 14.3, 16.8, 17.7 |
| From a job's end to its seal | 0.5, 1.4, 2.1 | 1.9, 3.9, 9.4 |
| To its `why` | 21, 33, 41 | 34, and over 5% not within the try |

Neither brought an election, a failed upload or a missing copy. Looks were still those of [excerpts](watching-excerpts.md), and the median server took 66% and 83% of its core.
65,536 ranks on 2,048 imitated hosts, on four clients, were sealed 2.1 s after the last client's ranks had ended, and 3.2 s after the first's.

## Jobs that end together

A build took a server for every 250,000 events, so on 300 servers the smallest of a centre's jobs had 88, and each builder calls each slicer. One that was three times slower than half of the others was replaced, which under load is common.
With four jobs or more in the queue, a build now takes up to 32 times as many events for each server, and waits as much longer. It tells only its own servers that it is over.

In the first try, the 40 jobs of two clients were sealed within 2.2 s, and had `why` answered after a median of 23 s and at worst 43. The third client lost its figures. "A server is late" was logged once, and never in the second try.
The earlier build was not run to its jobs' ends on these machines. On 300 it had 97 s for 95% of seals, 105 s for the median `why`, and 7,179 such lines.

**Wrong guess.** That narrow builds would stay narrow. Each one's first run found that the cluster had outgrown its placement, and copied its tiles to all servers, 53 times. Only a user's run now does that.

**Left.** A user who waits for the first `why` of a job with a crew does not make its build more urgent. A long export counts as a user's work, so on one core it slows background builds.
