# Two alerts repeat without a new cause

**Found by** a tester (a model) that had not written the code. Both came with the fixes of [alerts-are-lost-or-false](alerts-are-lost-or-false.md).

- A job's first 40 steps take 20 ms, and all others 200. `MpiJobSlowedDown` then fires for the rest of the job, and hides a real slowdown. The reference in `excerpt/src/pace.rs` is the quickest stretch ever, however short it was then.
- One rank has hiccups at uneven intervals, which are one finding. `watch --exec` ran 10 times in 80 s, and twice in 0.7.0. In `cli/src/commands/faults.rs` any gap over twice the smallest begins a new fault.

**Fix.** No step counts as quicker than the pace that the job has kept for 7.5 s in all, on either side of the ratio. A recurring fault goes on across twice its longest gap.

A tester of the fix (a model) found two alerts that it had lost. The longer gap also hid a rank that turned slow, so it now holds only for more hiccups.
And a job with nine cheap steps in ten had them all raised, so that half its pace read as 1.10. No step is now raised above the quickest of the latest. Such a job's spin-up still raises the alert.

**What lost.** These are ratios of a job of 200 ms steps, with 40 steps of 20 ms at its start or in its middle. Both should be 1.

| The reference | Start | Middle |
|---|---|---|
| The quickest stretch | 10 | 10 |
| None that ends within the job's first stretch | 1.08 | 10 |
| Both ends of a span as long as the stretch. It also missed one seeded slowdown of 300 | 1.08 | 1.95 |
| Steps raised to the pace that was kept | 1 | 1 |

**Cost.** A sort of the job's marks at each look. A slowdown within a job's first 7.5 s raises no alert, since it looks like a spin-up.

**Tests.** `pace::tests::a_moment_of_quick_steps_is_no_pace_to_be_held_to` and `faults::each_fault_is_new_once`.
