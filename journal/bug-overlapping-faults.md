# A fault beside a larger one is missed or mispriced (open)

**Found by** the judge, on seeds 50000000..50002999 of `RIPPLECAST_DIAGNOSED`, to which nothing had been adjusted.

| Seed | Shows |
|---|---|
| 50002466 | Ranks that are 10% slower have no finding, behind others that are 25% slower |
| 50001419 | A slower network has none, in the steps of a rank's stalls |
| 50002295 | Two findings behind each other gain the right sum, but each is over 40% off, with no range |
| 50001891 | A rank that is 10% slower is named and priced, but as `imbalance`. That is true, and has no test |
| 50000757, 50002527, 50002840 | `lost_ns` is under 70% of what the faults cost. They have no test |

**Cause.** Not traced.

**Expected failure.** `known_issues::overlapping_faults`, in `crates/blame`.
