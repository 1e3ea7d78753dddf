# `diagnose` has no finding for a costly fault

**Open.**

**Found by** the project's own records: 8 of 664 faults that cost over 2%, in seeds 40000..40599 of `diagnosed`.

**How it shows.** Two ranks that are 10% slower (40519) and a stall in step 0 (40468) have no finding. A coupled job's delays are called ordinary
work (40587). In 40211, 40439 and 40540 all the ranks are named, but one fault's are split between two findings.

**Cause.** Not traced for each seed. The rules are in `excess/roles.rs`, `excess/owners.rs` and `diagnose/losses.rs` of `crates/blame`.

**Tried.** Nothing that was aimed at these seeds. The other fixes to `blame` mended one, 40507, which now runs with those that must pass.

**Expected failure.** `known_issues::diagnose_misses`, in `crates/blame`.
