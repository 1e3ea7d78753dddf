# The baseline

The tag `baseline` is commit `212b20992716aff7a87f5849dead9b69dc37c0f2`, the first on which the main
job ran from end to end with its benchmark. Later versions are timed against it.

**It is not a slow straw man.** It runs the textbook protocol, `ordered`, by default. But it already
holds the `ahead` protocol, segments in flight and crews, which were written with the engine and not
after it. So it has two figures. A gain over the first is mostly the change of default; only a gain
over the second is later work.

## The command

It works on the tag and on every later commit. It starts 8 servers, generates 100 steps of `ocean` at
65,536 ranks, times three fresh runs with 2% jitter on every node, and checks their digest against a
run with other partitions.

    cargo build --release -p ripplecast
    benches/main_job.py --seed 1505
    benches/main_job.py --seed 1505 --run '--jitter share=2% --protocol ahead'

Without `--seed` it takes a new one. With that seed the tag's digest is `3f2dfaf79e2aedcff09a8a79032fdcb9`.

**Later commits give another digest**, `2f9ccac686e4835d1aeb22a23869dd7d`. It changed early, and was
the same before and after the tuning of the kernel and the planner. The likely cause is `051b836`,
which changed how costs are fitted, and so the graph. That was not confirmed by bisecting.

## Its figures

On an otherwise idle AMD EPYC virtual machine with 32 virtual CPUs and 125 GB, data in `/dev/shm`.
Seconds from submit to answer for all three runs; the rest is the median run's. The first row is the
first command above. The others come from the functions of `benches/measure.py`, given the tag's binary.

| Servers x threads | Events | Protocol | Seconds | M events/s | Nulls a message | Peak MiB a server |
|---|---|---|---|---|---|---|
| 8 x 4 | 477 M | `ordered` | 3.49, 3.53, 3.44 | 137 | 0.0011 | 775 |
| 8 x 4 | 477 M | `ahead` | 1.22, 1.23, 1.19 | 390 | 0 | 648 |
| 32 x 1 | 1,994 M | `ordered` | 21.65, 20.60, 22.23 | 92 | 0.0014 | 501 |
| 32 x 1 | 1,994 M | `ahead` | 4.81, 4.81, 4.64 | 415 | 0 | 359 |
| 1 x 1 | 48 M | `ordered` | 7.72, 7.33, 7.65 | 6.2 | one partition | 420 |
| 1 x 1 | 48 M | `ahead` | 1.55, 1.65, 1.63 | 29 | one partition | 282 |

Chunks took 1.99 bytes an event at 100 steps, and 2.63 at 10. From `generate` to the first answer took
21.6 s and 1,088 MiB a server for 477 M events on 8 servers, and 78 s and 711 MiB for 1,994 M on 32.

## What the first measurement of every target showed

- **A wrong guess:** that `ocean` on 32 processes would stand for the other patterns. It met its
  targets at once, while `solver` took 13.3 s for 578 M events with 3.5 cores busy. Its steps last
  10 ms and a segment under jitter at least 50 ms, so five steps were one segment, and crews of four
  servers took it one after another. The planner now joins crews when segments are few.
- **32 virtual CPUs are not 32 cores.** The same events cost twice the CPU time on 32 threads as on
  one, which looked like contention in the engine. But 32 processes that share nothing slowed each
  other just as much: 3.2 s each against 1.7 s alone. `benches/layouts.py core` now measures that ceiling.
- **Joining crews had a price.** It took those five steps of `solver` from 13.3 s to 5.0 s. But over
  the same commits `hotspot` went from crews of 4 servers to crews of 16, and from 2.6 s to 4.3 s.
  Its digest under jitter changed too, somewhere before `7ffcb85`, while one build gives one
  digest on any partitions. The likely cause of both is `53d7f4a`, which made windows smaller to save
  memory: segments start only where a window ends at a cut. That was not confirmed either.
