# A finding's gain is not what its fault cost

**Open.**

**Found by** the project's own records: 24 of 664 faults in random programs were over 10% off, and 22 of 336 in real traces over 25%, by up to 5.6 times.
Seed 50086, at 10.3%, came with [another fix](bug-fault-on-a-slow-rank.md).

**How it shows.** Where faults overlap. In seed 30009, two ranks that are 25% slower cost 61 ms and are said to gain 118. Each gain is exactly
what its flags give back in a replay, which is not what removing the fault gives.

**Cause.** Not traced for each seed. Prices come from `diagnose/price.rs` and `diagnose/suspect.rs` of `crates/blame`.

**Tried.** Nothing that was aimed at these seeds. The real recordings were not at hand, so their prices, and that of a slow output server, have no test.

**Expected failure.** `known_issues::diagnose_prices`, in `crates/blame`.
