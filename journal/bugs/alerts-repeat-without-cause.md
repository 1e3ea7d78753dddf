# Two alerts repeat without a new cause (open)

**Found by** a tester (a model) that had not written the code. Both came with the fixes of [alerts-are-lost-or-false](alerts-are-lost-or-false.md).

- A job's first 40 steps take 20 ms, and all others 200. `MpiJobSlowedDown` then fires for the rest of the job, and hides a real slowdown. The reference in `excerpt/src/pace.rs` is the quickest stretch ever, however short it was then.
- One rank has hiccups at uneven intervals, which are one finding. `watch --exec` ran 10 times in 80 s, and twice in 0.7.0. In `cli/src/commands/faults.rs` any gap over twice the smallest begins a new fault.

**No fix has been tried yet.** A reference should have lasted as long as the stretch that is held to it, and a finding that lasts should be one fault. Neither has an expected failure yet.
