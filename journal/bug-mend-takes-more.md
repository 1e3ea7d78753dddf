# A finding's flags change a cell that its evidence lacks (open)

**Found by** the judge's checker, in seed 50002912 of `RIPPLECAST_DIAGNOSED`: one of 3,000. The flags also shorten rank 52's `advect` in step 26.

**Cause.** Not traced.

**Expected failure.** `known_issues::mend_takes_more`, in `crates/blame`.
