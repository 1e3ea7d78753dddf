# Going by timestamp on a contracted graph

**Problem.** With the contracted engine, `--protocol ordered` took 2.0 times as long as in 0.1.0, and `--costs model`
2.4 times. Both decoded each tile's detail and contracted it again in every window, into a program with one
lane in each row.

The first guess was that contracting again was the cost, and that the cure was to keep that program across
windows. The profile disagreed. Under `ordered`, all the setting up was about a fifth of the time. Half was
the scheduler and the kernel missing the cache: timestamp order visits 65,536 ranks at random, and the
one-lane program of a window took about 200 MB. Keeping it would have kept the misses, so that was not built.

## What was tried

`ocean`, 65,536 ranks, 19 M events, 2% jitter, CPU seconds on one core. Each is one run beside one of 0.1.0, on a
machine with a load of 30 to 120, where 0.1.0 itself varied by a factor of two. So compare within a row.

| Design | `ordered` | 0.1.0 | Model costs | 0.1.0 |
|---|---|---|---|---|
| A one-lane program for each window | 6.1 | 3.2 | 3.2 | 2.1 |
| One lane of the stored program at a time | 3.1 | 2.0 | 1.6 | 1.5 |
| And the queue runs ahead of the legs | 1.0 | 2.4 | 1.6 | 1.2 |
| And cheaper pricing and booking, on the kernel with 32-bit lanes | 1.5 | 4.5 | 2.4 | 2.0 |
| And whole rows where all lanes may go on | 1.2 | 4.5 | 1.9 | 3.8 |

- **One lane of the stored program.** The kernel's tape skips what other lanes do. No second program exists, and
  under anchored costs no detail is read. Random order still missed the cache at every step.
- **The queue runs ahead.** A wait's end has no effect before its rank's next send or wait, which is lookahead within
  the partition. So waits leave the queue in timestamp order until its time would pass the first such
  effect, and then their legs run sorted by rank. On `ocean` that is most ranks at once. With no lookahead it is one.
- **Whole rows.** A lane that may go on waits for the others of its row until nothing else can be done. Vector
  stores may write past a row's last post, which was harmless in the stored order and wrong here: the
  first version gave other digests. The scheduler now tells the kernel where the row's posts end.

With a release build, the median of three ratios to 0.1.0, each pair run in turn under a load of about 60:

| Time, as a share of 0.1.0's | `ocean` | `solver`, 8,192 ranks | `split`, 4,096 | Fresh wiring, 4,096 | FD4 |
|---|---|---|---|---|---|
| `ordered` | 0.22 | 0.44 | 0.91 | 0.41 | 1.4 |
| Model costs | 0.60 | 0.91 | 0.46 | 0.92 | 1.9 |

## Not built

- **Model costs by levels.** A NIC takes sends in recorded order, so a send can depend on one of a higher level,
  or on another lane of its own row. Levels would have to be found again with those edges, for each scenario's nodes.
- **Any order within the safe horizon**, with no queue. With one partition that is `ahead` under another name.

## What is left

Under `ordered`, FD4 spends over a third of its time in the scheduler, and a fifth running single lanes.

Model costs still decode and price every event, replay the recording to order each NIC's sends, and write the
times again. No one of those is over 7% on FD4, whose wiring never repeats, and together they are about half.
Storing each piece's count of sends in the program would avoid the detail, at a cost in bytes to every other run.
