# Time off the processor, and whose time a thread's is

A rank that is frozen inside an allreduce leaves the same trace as all the others, so `why` named
another rank and the network. Timings are from a 32-core virtual machine at a load of 30 to 120.

## Who measures

| Option | Why not, or why |
|---|---|
| The agent samples `/proc` | Costs the rank nothing, but knows an absence only to its period, and cannot say which of two events it fell in. Not built. |
| The rank reads its counts at every call | 3 us a call, against about 0.1 us for all else. Not built. |
| **The rank reads at a call's start or end if 2 ms have passed, and the agent looks every 20 ms** | Every event of 2 ms has a reading at its very end, for one comparison on the usual path. Only an outsider can tell a stop from a sleep. |

| One reading, median of 200 | After 2 ms of work, us | After 2 ms of sleep, us |
|---|---|---|
| The thread's CPU clock | 2.1 | 3.9 |
| `getrusage` | 1.1 | 3.7 |
| `schedstat`, kept open | 2.7 | 8.4 |
| `schedstat`, opened each time | 39.9 | 65.4 |

The first version opened the file each time, so as to hold no descriptor in the job. That added 47 us
to a call after a sleep. It now stays open, and is read only if the thread has left its core.

| Under MPICH, median (quartiles) | Untraced | Before | After |
|---|---|---|---|
| Nothing but calls: the rank's CPU time, ns a call, 15 runs | 37 (31 to 41) | 142 (132 to 149) | 143 (138 to 150) |
| The same: the agent's, ns a call | | 181 (166 to 184) | 204 (186 to 220) |
| One call after each 2.1 ms of work, us, 3 runs | 0.2 | 1.9 | 5.5 |
| The same after a sleep | 1.5 | 6.7 | 31.7 |
| The agent's CPU time in those 2 s, ms | | 10 | 15 to 20 |

## Frozen, or only waiting

Being off the core is what a waiting rank does if its MPI yields or naps. So a call is marked only
for a few long absences: at most four by the kernel's count, or the longest run of the agent's looks
in which the thread had no turn. The agent does not split the call. Only the graph knows whether its
causes had arrived, and it charges just the time after that.

A stop that fell between two polls was lost when the graph merged the loop. The poll that ends a run
now carries the run's longest freeze.

With one of four ranks stopped or napping for 300 ms inside ten kinds of call, under both MPIs, `why`
named it in 39 runs of 40. The miss was that polling loop, which then gave 16 of 16.

## Threads

A rank has one line of time, and a thread that polled for shutdown cut the main thread's stall into
hundreds of pieces.

| Rule | Result |
|---|---|
| Leave out all polls but the main thread's | `mpi4py.futures` does all its waiting on another thread. Not built. |
| Leave out a thread's empty polls once the main thread has made a call beside it | Right for both. With a heartbeat every millisecond, the stall was named in 0 runs of 4. |
| Also take the time and the waits from a thread that the main one has left behind | 6 of 8. The rest had a main thread that polled, and a heartbeat landed inside its loop. |
| Keep those messages out of polling loops, and take back the compute that a sender's calls made up inside a collective | 20 of 20 |

That last rule still failed 5 runs of 10 of a program whose main thread waits by polling, since no
heartbeat fell inside a collective. A worker that computes and then sends looks the same in its calls,
but not in the kernel's counts: a sender that sleeps while the main thread waits is in the background too.
The same program then passed 20 runs of 20.

A thread that is joined in each step keeps its waits, since the rank does wait for it. A background
thread that the main one does wait for, as in a task runtime, loses that dependency. The trace cannot
tell the two apart, so the health report says that those waits are not modelled.

A program with worker threads, a server thread and every way to receive then failed in 13 runs of 32,
with cycles and unmatched messages. There were three causes:

1. A message handle is reused as soon as `MPI_Mrecv` frees it, like a request's, and needs the same
   rule: a receive takes the latest probe that returned before it began.
2. That rule was given a background call's place on the timeline instead of its real times.
3. A wildcard receive that had been moved back was posted again at its completion, which is too late
   for a synchronous sender. It is now filled in where it stands.

After these, 122 runs of 128 were whole. The other six never started, while the disk was full.
