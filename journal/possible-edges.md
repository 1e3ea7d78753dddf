# Certain and possible edges

## The problem

A trace does not show a collective's tree, whether a pause between polls was work, or when the library moved data. The graph guessed, and a prediction gave the guess as a fact.
In 4,608 real cases of "does a delay on this rank hold that one", on 4 ranks under two libraries, the guess was wrong in 174. Each rule that was added for one library and size left the others.

## The options

| Option | What it would do to the likeliest replay | Why not |
|---|---|---|
| Flag edges in one graph, and mask them in the kernel | More waits and posts in every tile. Scaled work rounds at each wait, so digests move, and earlier runs lose their detail | Dropping an edge that bound in the recording, or adding one whose cause lies in the residual, moves the *empty* scenario by microseconds a call. That needs a residual for each reading, in three kernels |
| Three whole graphs | Nothing | Three builds, and three sets of tiles to place, copy and rebuild |
| **Anchor a window again for each end, and store that within its tiles** | Nothing | Chosen. Matching is shared, a window with nothing open has no ends, and the store and the engine hardly know of it |

The first two were judged by reading, and not built. All readings carry the same slots from window to window, so requests' moves are now followed wherever they *may* matter.
An end's program lies behind the inputs, so that a plain run reads no more than before, and spares cover the ends too.

## What it gives

`benches/recorder/holds.py` plants 60 ms around each of 16 collectives. Each case is built so that one edge decides the whole answer, which is the worst case for width. The machine had a load of 25 to 120 on 32 cores.

| Ranks, root and bytes | Rules | Cases | Figure wrong | Truth outside the range | Range not a point |
|---|---|---|---|---|---|
| 4, 0, 64 and 800,000 | The first | 4,608 | 174 | 8 | not summed |
| The same | Adjusted to it | 4,608 | 174 | 5 | 768 |
| 5, 2, 2,000 and 100,000 | The same, scored once | 7,680 | 603 | 60 | 1,966 |

Eighteen of those 60 were non-blocking allreduces whose moves had been taken for certain. They now are only if over 64 kB and among a power of two. That was not scored again, since the machine was then too busy.
Eight were MPICH's blocking broadcast of nothing, from a root other than 0. Others hang on the order of posts: a post that finds its data there does the work of a move, so the waiter left before the move that it would otherwise need.
No edge can come from a cause that came later in the recording, since windows follow recorded time.

On twelve real traces, jitter, one slower rank and slower communication gave the same totals as 0.4.0. On the LAMMPS, MITgcm and HPCC traces no range was wider than 3% of the change.
Ten of the twelve have one end, and their runs simulate 1.4 to 2 times the events. A home grew by up to 40%. A table of 16,384 ranks with a broadcast among 16 in every step took 1.38 GB to import
under 0.4.0, and 1.59 GB with an edge for each member, which is now one join wherever no member is ruled out. A server's estimate of a window's memory does not count the ends.

## Wrong guesses

- **That the recorder settles pauses.** It shows sleep, so long pauses in its traces first stayed certain work. A real loop that does odd jobs until its message comes then had a prediction of +869 ms, with no range, for a measured 57.
- **That the polling server lacked an edge.** It had the edge. The fit had taken 7 ms of waiting for the sender's next call as 44 ns a byte, and each transfer then cost that. Such calls no longer count as flights. The prediction went from +472 to +218 ms, for a measured 214.
- **That a member which left before another's move does without it.** Not if that one's post came late enough to pass the data on by itself.
- **Holding calls back from batch to batch**, to see whether an errand goes on. A call must stay in the batch that has its halves, so at a batch's end the errand counts as possible waiting.

## The range of `--network`

Each row was scored on new seeds, which the next was adjusted to. The first column has six fixed changes, and the second the judge's own, of up to milliseconds. Widths are medians, as shares of the true change.

| Change | Fixed | Own | Width |
|---|---|---|---|
| 0.4.0, on other seeds | 382 of 392 | 216 of 228 | 22% |
| Possible edges | 772 of 788 | | 28% |
| A member's place in a tree, probes that wait for an eager message, and a handshake where L is not told | 1,529 of 1,547 | 370 of 379 | 26% |
| Sparse all-to-alls with one crossing or a handshake, and margins of a sixteenth | | 559 of 570 | 40% |
| **A twentieth below, and an eighth above** | 1,531 of 1,545 | 619 of 624 | 40% |

The last two steps bought one or two points on large changes, for half as much width again. They were kept, since without them the range held less often than it says.
Most misses that are left are too low, in loops of probes and where the fit itself is wrong.

## What a second reader found

A tester (a model) that had not written this delayed one of four ranks by 150 ms a step in 39 fresh jobs under both MPIs: rooted collectives, scans, middling sends,
persistent collectives, file calls and polling threads. The real cost lay in the range, give or take 40 ms on a busy machine, in 37. The range was under 10 ms wide in 28.

- **A thread that polls a receive moves its data.** The two misses were this job. Its vain polls are not on the rank's line, so the library's need for calls made a certain edge:
  148 ms were predicted and 1 ms was measured. A trace with such polls, or with waits of background threads, now leaves that edge possible, and gives 0 to 148 ms.
- **MPICH does a split file call in its first half.** Its wait for a member became an edge only if it ended soon after that member came, and a write need not. `--slow-io by=100%` doubled a wait of 290 ms.
  A file call may now have waited for any member that came during it.
- **A receive that is preempted after its data could move** got no edge, since nothing ended near the move. [It now has a possible one](bugs/preempted-receiver-holds.md).
  That was seen only with ten runnable processes for each core.
