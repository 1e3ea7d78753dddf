# Sweeping only what a detour falls in

**Problem.** The hour of `solver` with coscheduled noise must keep one clock, and took 49 to 53 s on 300 machines against a target of 15.
One core swept all 40 billion events. The plan was groups with a fringe, but `solver` has 52,000 allreduces, and no fringe
crosses one: at 2 ms each they would take 100 s.

**The cuts that forbid a fringe allow something better.** After a cut all ranks have one clock. If no rank has a detour before the
next cut, the section between takes exactly as long as with no noise, whatever else the scenario changes. Unpacking ends with a
sweep that has no noise and notes each cut's time, ahead and side by side. The real sweep knows every rank's next detour, and passes over
each section that ends before the earliest. Nothing is guessed: the quiet time is used only once it is proved.

Nanoseconds an event on one core of a busy machine, old and new sharing that core; the least and the median of five:

| Trace and noise | Sweep before | After | Unpacking before | After |
|---|---|---|---|---|
| `solver`, 65,536 ranks, coscheduled | 0.28, 0.41 | **0.015, 0.018** | 2.2, 3.5 | 2.5, 2.6 |
| The same, periodic on node 417 | 0.32, 0.37 | 0.020, 0.025 | 2.7, 2.9 | 2.0, 2.2 |
| OpenFOAM, 6 ranks, periodic on all | 1.04, 1.14 | 0.17, 0.18 | 8.8, 9.6 | 12.8, 13.7 |

Periodic noise on all ranks of `solver` with the exact clock falls in every section, and gains nothing from this.
What is left of the sweep is the first section of each slab, in which every rank finds its place in the noise, and two sections for each
detour, since ranks that sat through one in the allreduce learn of it in the next.

The first version took 0.30 ns and seemed to pass over nothing. It did: the time went into noting all 65,536 entries of each window's last
allreduce, to name the origin of a value that a cut carries with no origin.

**Not built.** Within a section that is hit on one node, only a few shards differ. And quiet sections are still unpacked, which is two thirds of
a relay's CPU time on OpenFOAM. For a scenario of noise alone their times are the recorded ones, so only hit sections would need it.
