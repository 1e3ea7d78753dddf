# Added waits have no identity

**Found by** a tester (a model) that had not written the code.

**Seen.** Beside `--overlap`, `--remove-stall` left a stall of 300 ms in a halo's wait. With a `share`, `why`, `stalls` and `diagnose` failed with "rank 7 has no event 72".
With `share=0%`, which changes nothing, the mean step fell by 5%, and a stall moved to the next step.

**Cause.** An added wait, or the rest of a divided block, went by the number of the next event. Every rest came after the wait, and so in the step of the rank's next call.

**Fix.** An added entry's label says how many events back its own lies. Answers name that event, and `--shorten` takes its time from the added entry, in whichever step that is.
The plan notes, for each region that has a step's last call, what share of the time up to the next call is usually in that step. The wait goes into the step in which `share` then ends, and all compute stays in its own.

| Where the wait goes, if the work crosses a step's end | |
|---|---|
| After `share` of every block, as before | Exact totals, but the rests change their step |
| Always in the first step | A recorded halo that ends its step has an instant of compute there, and would hide nothing |
| Always in the second | Hides the whole first block, even at 1% |
| In the second, with the first block's rest as a cost of its edges | Exact totals, but that cost follows neither `--slow-compute` nor noise, and a stall becomes a slow transfer |
| **By the usual share** | A program too has its wait at one place. Kept |

**Cost.** Where steps divide that time unlike each other, [no share is usual](exchange-fixes-broke-answers.md), and the rests follow the wait into its step. A rest that is divided again may lose a nanosecond.
Beside `--merge` or `--drop`, and across a second step's end, the recording has no such mean, and the rests still follow the wait into its step. That has an expected failure.

**Tests.** `exchanges::a_stall_in_an_overlapped_call_is_removed`, `a_divided_block_keeps_its_step_and_its_event` and `an_overlap_of_no_work_changes_no_step` in `crates/cli`.
