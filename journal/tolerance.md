# Finding the tolerated latency

**Problem.** `tolerance` must give two simulated latencies within 2% of each other, one on each side of
the allowed slowdown. It used to sweep eight latencies a pass, three or four times, which cost about six
plain runs while variants shared vector lanes. The vectors now go across ranks, so each variant costs
nearly a run, and the same search would take 24 to 32.

| Option | Whole runs | |
|---|---|---|
| Sweeps of eight | 24 to 32 | Counted, not timed |
| Bisection from 10 ns to 100 ms | 10 | Counted |
| An exact derivative from the critical path | 2 or 3 | Needs a second value on every edge, in the kernel. Not built |
| **Secants, from a guess on a sample** | 2 or 3 | Kept |

The mean step is very nearly convex and piecewise linear in the latency. The same search first runs on
one window in 128, and hands over where it ended and how steep the curve was there. Each try is kept at
least 2% from the nearer bound, so a guess within 2% ends the search in two runs. After four tries every
other one halves the interval, so a curve with a sharp corner still ends.

| Trace, 65,536 ranks, 1% | Tries: added latency, slowdown |
|---|---|
| `ocean`, 100 steps | 282,011 ns, 0.999%; 287,651 ns, 1.019% |
| `ocean`, 10 steps | 281,453 ns, 0.996%; 287,082 ns, 1.016% |
| `split`, 2 steps | 889 ns, 0.873%; 997 ns, 0.986%; 1,016 ns, 1.006% |

On a quiet machine it took 2.0 times a run with jitter on one core (`ocean`, 10 steps), and 2.6 times on
eight servers (160 steps), where one server does the sample alone.

The sample's size depends on the trace alone, so every cluster gives the same answer. The price is that
the reply no longer shows the whole curve; `run --sweep` does.
