# The range of a `--network` prediction misses the truth

**Open.**

**Found by** the project's own records, with the judge's programs.

**How it shows.** In seeds 750000..750599, 10 of 392 ranges miss the true change, where 0.3.0 had 9. The worst ends 23% above it, or 19% below.
The single figure is over 10% off in 72.

The records have other predictions that were far off, which have no test and were not measured again. On 0.2.0, a few of the judge's `--remove-stall`, `--slow-compute` and
`--delay` missed by 24 to 100%, and those of programs that pause between polls by up to 99%. And 570 s of FD4's unexplained time were never located.

**Cause.** In the two that [were looked into](prediction-range.md#what-is-left), the graph lacks an edge, in scans and reductions of sub-communicators. No rival network can add one.

**Tried.** Nothing since then.

**Expected failure.** `known_issues::network_range_misses`, in `crates/sim`.
