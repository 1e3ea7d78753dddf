# Finding the origin of a stall

## The problem

`why` must name the piece of work whose removal gives the most time back, and say nothing of a
healthy step. The first half has a definition. The second has none, and is where the guesses failed.

## The search

The critical path is followed backwards, its long pieces are compared with their history, and each
suspect is confirmed by simulating without it. Three choices keep that small:

- **History reads tiles and simulates nothing.** A piece's length under a scenario is a function of
  its tile, so seven other steps of one rank cost seven tiles, not seven windows of 5 million events.
- **Cuts split the path into legs** that can be followed in any order. A leg gives back no more than
  its length, so the longest goes first and the rest are usually skipped. A trial stops at the first
  cut, where every later time moves alike.
- **A collective's waiting at a cut lies in the window before it**, so the next one is never loaded.

Pruning pieces that also lie on the previous step's path was considered and dropped. A rank that runs
200 ms ahead and stalls for 300 ms is on both paths, and costs the second step 200 ms.

## What counts as a stall

These were the first rules. [what-is-usual.md](what-is-usual.md) says why they were replaced.

Steps given an origin, in traces with no planted stall:

| Rule | LAMMPS, 8 ranks (251 steps) | Jacobi on GPUs (997 steps) |
|---|---|---|
| Any piece that stands out from its history and gives back an eighth of a short step | 5 | 806 |
| The step or its longest wait must stand out too, and a piece must lose a whole short step or 1 ms | 0 | 16 |

We had guessed that a piece's own history was enough. Seven samples of a noisy piece often agree by
chance. Judging by the step alone fails the other way: `solver` has 60 to 200 iterations, so a stall of
a few milliseconds hides in its steps' scatter, but it does show as a long wait.

For short traces the median is no norm, since start-up and two stalls can be most of five steps. Going
by the lower quartile broke `coupled`: its fast parts catch up after a stall in steps of 20 ms, and
every ordinary step of 96 ms became a stall. The commonest length handles both.

Such a short step can hide a stall of its own. In 2 of 1,000 seeded trials the stalled rank was a step
ahead, so its stall lay before the step began, and the step stayed under the usual length. Nothing
looked there. Now a short step soon after a long one has its own earlier work searched too.

## Stalls side by side

Removing one of two simultaneous stalls gives nothing back, so by the definition neither is an origin.
The real trace with tracer flushes has just that: ranks flush in pairs, and removing one 0.9 ms flush
gave back 0.1 ms. So when the best suspect gives back under half of its excess, the ranks that stalled
beside it are removed with it. If that is most ranks computing, there is no single origin, which is
right for MITgcm's last step.

At first this came after the search of earlier steps. In four of some 350 seeded trials, all
`coupled`, start-up was then blamed for step 3. It had used up the slack between the components, so
its removal really did give back more than either of two stalls that hid each other. It is no use to
be told so, and the joint removal now comes first.

## The chain

The critical path made a poor chain. On 65,536 ranks it showed a neighbour waiting 1.2 ms for the
origin, three exchanges after it had waited 300 ms for it. The chain now uses the wait that first made
each rank late, which the comparison for the reach finds anyway.

## Time

Eight servers of 4 threads on one shared 32-core machine, at a load average of 60 to 110, so figures
vary by a factor of two. All questions went to one server. Traces have 65,536 ranks.

| `why`, in seconds | Whole path first | Longest wait first, shorter reach |
|---|---|---|
| `solver`, stalled step | 1.65 | 1.02 |
| `hotspot`, stalled step | 3.42 | 1.15 |
| `coupled`, stalled step | 1.84 | 1.88 |
| `split`, stalled step | 9.17 | 4.11 |
| `split`, healthy step | 7.03 | 0.66 |

`split` has no cut within a step of 150 million events, so a trial must simulate the rest of the step.
The profile is the engine's kernel. Spreading a trial over the cluster is the next thing to try.

On `ocean` with 100 steps, ten stalled steps took a median of 0.29 s (worst 0.33) and ten healthy ones
0.11 s. With a run going, 20 clients asking about one stall took at most 0.60 s. Asking about 20
different victims took 3.92 s, as each simulated the same window without the stall, and 0.96 s once
that window was cached like any other.

## Still open

Two of 1,000 seeded stalls lengthen a step that stays shorter than usual, and get no origin there. We
guessed that the rule against heavy work that moves between ranks rejected them. Loosening it changed
no outcome, so it stayed as it was. The next guess is that they lie before the step began, where a
step that is not unusual is never searched.
