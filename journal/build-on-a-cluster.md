# The build on a cluster

**Problem.** A build gave each server one task for each stage and waited for the slowest, with a time-out
of six hours. On 300 machines the last 2% of the windows took 12 s, over 40% of the CPU time was the kernel's, and
every server called every other. On five, a cut link cost over 420 s, a slow disk 33 s and a slow link 14 s.

All figures below are single measurements on a machine with 3 to 10 runnable threads for each core.

## Small tasks without small stretches

The scheduler of runs now hands out the build's tasks: a few groups of ranks, or 4 to 8 windows. A task of
windows from cold pays for a warm-up and for its templates. So a server parks its stretch for a second, and its next
task goes on from that state. Only tasks that are taken over start cold. The driver joins tasks that went
on from each other, so that a wrong guess is still one retry.

The scheduler knows a stretch's seat by a number of its own. With one entry for a server, a seat that ran out of
work would take the very task that its neighbour was about to go on with.

## Peers

| Option | Peers on 300; 1,000 | Slices cross the network | |
|---|---|---|---|
| Every builder asks every slicer | 299; 999 | once | Kept up to 64 servers |
| One relay in each of up to 64 teams | about 65; 78 | 1.8; 1.9 times | Built. These are computed |
| The three holders of a group each slice a third of the time | 100; 333 | once | Not built: slicing cannot start in the middle |

Blocks of 8 windows are now trimmed to the windows wanted, which saves most where a server has few. Tasks, the
recipe, the surveys' merging and the finished graph take the same relays.

Teams were first runs of consecutive members. One that was short, at the end or beside the voters, had to serve
everybody: 125 peers among 130 servers. They are now dealt like cards from those that take part.

On 140 local servers the median one had 96 peers after an upload, a build and a run. That machine was so overloaded
that servers fell silent for 0.6 s, and 1,459 fetches were hedged. Since then a fetch hedges two calls at most, and
large builds put up with 2.4 s of silence. That left 233 hedges and no failed task, and 2.0 GB sent instead of 2.4.
The median server then had 101 peers. How many of those come from the upload, the run or the hedges was not counted.

`split` on six servers (4,096 ranks, 30 steps) took 31 s of user time instead of 64, with the same digest. Its peak rose
from 135 to 195 MiB with the thrifty allocator, and from 282 to 659 with the usual one. The cause was not found.

## The kernel's time

The guess was sockets and small files. It was page faults: under 2.5 GiB the allocator gave every freed page
back at once, and the next group or window took it again. `ocean`, 65,536 ranks, 24 steps, two servers, no huge pages:

| Pages go back after | Page faults | Kernel, s | User, s | Peak, MiB |
|---|---|---|---|---|
| 0 ms, before the scheduler | 2.8 M | 13.1 | 18.8 | 887 |
| 0 ms | 3.0 M | 13.9 | 18.7 | 894 |
| 10 ms | 1.8 M | 10.0 | 17.6 | 908 |
| **30 ms** | 1.5 M | 8.8 | 18.0 | 905 |
| 100 ms | 1.4 M | 7.4 | 17.8 | 940 |
| 1,000 ms | 1.1 M | 6.4 | 19.1 | 1,018 |

Touching the peak once is 0.45 M of those faults. The rest needs buffers that are kept from window to window.

## Faults

`ripplecast-faults delays --builds 900 --ranks 8192 --steps 60`, five servers on six cores. Seconds from the seal
to the end of the first run; every build gave the same summary and digest.

| Fault | Without | With | |
|---|---|---|---|
| A paused worker | 3.3 | 3.8 | |
| A slow link | 3.2 | 4.2 | |
| A slow disk | 3.6 | **6.7** | 1.2 s more in matching; the rest came after the build |
| A cut between two, at first | 2.9 | **9.6** | Three windows had reached no holder that stayed up, and were rebuilt |
| A cut between two, with tiles passed through a third server | 2.4 | 2.5 | Perhaps another pair than before |
| The same at the build's leader | 1.9 | 2.5 | |
| A worker cut off | 2.2 | 2.8 | |
| The build's leader cut off | 2.2 | **4.8** | The new attempt begins again |

A late slicer's groups are sliced again instead of being fetched through a third server, since that one remedy also
covers a slow disk. It runs to its end even if the slicer answers first, or every fetch would wait again.

## Left

- A new attempt keeps no finished windows, so losing the leader costs all the matching so far.
- The survey is not done on arrival. Its sampling depends on the trace's size, and a rank's chunks are read in order.
- A window of 65,536 ranks takes nearly all of 1 GiB. Remaking tiles for a run that holds memory on every server
  therefore still exceeds it.
