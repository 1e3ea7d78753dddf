# Some generated programs are misread for causes that have not been traced

**Found by** the judge, in [5,000 programs](../docs/accuracy.md) to which nothing had been adjusted.

**How it shows.** `stalls` or `why` denied a planted loss in 14, and led with a wrong rank in 9. `diagnose` denied one in 5 and invented one in 7, and missed or mispriced more.
Several are of [two models that never meet](bug-models-apart-share-steps.md), or show only once their steps' marks are hidden, so they may be known bugs. In seed 132002930, a rank of a coupled job stalls for 51 ms in step 1, and `why` calls the next step healthy.

**Cause.** Only four of them were examined. No fix was tried for the rest.

**Expected failure.** `judged::a_stall_early_in_a_coupled_job_is_not_denied` in `crates/blame`, for that seed.
