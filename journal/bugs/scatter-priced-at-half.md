# Scatter behind a halo was priced at half (fixed)

**Found by** a model that acted as a user. With a halo between even and uneven work, the imbalance gained 236 ms. The real gain is 456.

**Cause.** One `--balance` scaled all of a step's compute, which made the even region uneven. The halo then waited for that. The flags of a slow majority had the same fault, and gave 40 ms for 60.

**Fixed.** Each uneven region gets a clause of its own, which gives 470 ms. See [one set of cells](../findings-of-one-set-of-cells.md).

**Tests.** `findings::scatter_behind_a_halo_is_priced_whole` and `findings::ranks_that_are_slower_or_have_more_work_get_both_gains`.
