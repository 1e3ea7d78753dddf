# `watch` takes output at uneven intervals for a fault (open)

**Found by** the model that wrote [excerpts](watching-excerpts.md).

**It shows** in a job that marks its steps and has over 3 million events. Rank 0 writes for 500 ms in eight of 320 steps, 19 to 52 steps apart.
A look at the last of those lists a fault, and `diagnose` on the same steps of a snapshot lists none.

**Cause.** `diagnose` compares a step with output to its likes, and an excerpt has left those out. Only steps that are long at a fixed period are set aside (`excerpt/src/periodic.rs`).

**A cure** would keep some earlier long steps in the excerpt. It is not built. Setting all long steps aside would hide stalls.

**Meanwhile,** take a `snapshot`, and ask `diagnose`.

**Expected failure.** `output_at_uneven_intervals_is_no_fault` in `crates/excerpt`.
