# Several threads on one line of events

**The problem.** A rank has one line of events, and its threads' calls overlap. The agent and the OTF2 importer each had their
own answer, in about 1,450 and 650 lines, and they disagreed. The importer had no queue of receives
([a cycle](bugs/otf2-threads-overlap.md)), and moved posts back ([a lost wait](bugs/otf2-early-post-erases-wait.md)). Both left
out the polls of any thread but the first, so a halo that `omp single` polled for was compute, and a stall had no origin.

**Chosen.** One crate, `timeline`, holds calls back and lays them out only when it writes them. By then it knows what each
thread is for, so nothing is rewound, and requests get their numbers in the order of the line.

## A post within another thread's wait

| Option | Result |
|---|---|
| At the end of its call | A send can come after its reply: cycles |
| At the start of the wait | The wait stays whole, but whoever waited for the post has a slow transfer instead. It was the importer's way |
| An offset on the post's slot in the engine | Not built. A slot is the start of an entry in every kernel, and a join has no cost that could carry it |
| The offset as a cost on the receiver's edge | Not built. It fails for collectives, `--slow-comm` would scale it, and `why` would blame the network for a thread's work |
| Decide in the build, by whether a rank waited for the post | Not built. In a symmetric program only the awaited rank would have the compute, and so look slow. And the receive may lie in a later window |
| **At its own time, with the time before it as compute** | Chosen. The wait is split into a post and a completion |

No message reached the rank between the wait's start and the post, or the wait would have been cut there. So the post owed nothing
to a stall elsewhere, and removing that stall cannot make it earlier. If the rank needs that thread, it was not done before the post.
The earlier view, that such a rank should get the whole wait back, holds only for a thread in the background. Those posts still move out.

## Polls

Between two other events, the line keeps the polls of the thread that ends the stretch. A helper's count only if they lead to
something that it waited for. This one rule replaced four roles of threads, and needs no guess about a thread that never finds anything.

## Which threads are in the background

A heartbeat must not cut a wait, and its listener's waits are not the rank's. But a thread that receives the halo also waits into
the next step, and a worker may only send. What tells them apart is that the program's own threads make the same number of calls in
every step, or between the main thread's collectives, while a timer drifts and goes on through a stall.

Fifteen threaded ways to exchange a halo on three ranks, with a stall of 300 ms, were run under both MPIs. Each was recorded, and
logged by a PMPI wrapper whose log the format's library wrote as OTF2, with and without a step region. What failed on the way:

- Two equal turns passed for a pace. A beat of 47 ms beside steps of 12.5 ms has those by chance. A pace that skips rounds now needs six more.
- Without marks of steps, a listener never waited through two collectives, and so took all of the rank's time. One is enough if it is
  irregular and waits for nine tenths of its life.
- Three even pauses at the end of a wait were missed on a busy host. Now most of all its pauses have to be even. The recorder has the thread's CPU time instead.
- A thread that always listens for the halo turned the compute before an early message into waiting, and priced the stall at 228 ms.
  Its waits now count only once the rank has sent as many messages as it has received.

A run counts as right if `why` names the stalled rank and gives back at least five sixths of the stall. With those changes all 90 were
right. Release 0.4.0 had 11 of 30 recordings and 12 of 30 archives.

Eleven other programs were then written, with OpenMP tasks, a wavefront, a solver, a server thread, a writer of files and a thread that
reports at random. At the first try 35 of their 50 runs were right, and 6 of the 22 recordings under 0.4.0. There were two causes:

- Threads that spin side by side fill the recorder's ring, and each flush ended their wait. A flush amid polls is now one of them.
- A reporter at random times has no beat, and in a long stall was noticed only when most of it had been saved. A round with far more
  calls than any before now shows it at once.

Three later tries gave 48, 47 and 50 of 50, on a host with 55 to 400 runnable threads. These programs have now been tuned to as well.

**Left open.** With neither steps nor collectives, a heartbeat's listener passes for the rank's wait. Work that overlaps a helper's wait is
not seen. The report warns of such waits. In a pipeline, where a rank receives before it sends, the waits of a thread that always listens are compute.

## The queue of receives

When a receive ends, it moves behind all that have ended with such a message, except those that were surely posted after it. Whatever is
then ahead of it had been matched by its end, so it never waits for a later message. A synchronous send that ends before its receive's post loses its edge, so the posts' times matter too. Of 6,000 such sends by three threads on one tag:

| Way | Edges lost, in six runs |
|---|---|
| [The earlier queue](bugs/threads-order.md) | 0 to 3 |
| Only delaying the receive, which I had guessed was enough | 260 to 652 |
| Those that it passes move up, among the last 16 | 73 to 466 |
| **The same among all that are held** | 0 to 2 |

**Tests.** `crates/timeline/tests` has a model of MPI's matching under threads that are held up at random. It found a send that came late
when another thread's mark fell within it. `races` in the agent, unchanged, found a moved receive whose place was ahead of what was already written.
Longer sweeps found two more: a reserved place that a background post had passed, and an exchange past a probe from before any thread was known. 150,000 seeds then passed.

**Cost.** The twelve real archives of the tests export the same bytes as before. Reading three of them takes about a fifth more CPU time
(dev profile, one thread, three tries each on a busy host), since every call is now held for a while. The agent's time was not measured.
