# Questions about a what-if, and a relayed balance, panicked

**Found by** a tester of the engine (a model) that had not written the code.

**It showed** as 500 from all five questions after a `--delay` on 4 ranks, and as panics in the log of a relayed `--balance`.

**Causes.** The delay made one rank look like a farm's master, so the what-if had other peers than the recording, and its table was still joined with the recording's totals.
And a slab asked the model about the window after its last, where the balance had not been measured.

**Fix.** Among other peers, nothing of the recording's table is kept. A slab stops at its last window before it asks.

**Tests.** `combined::questions_answer_for_a_what_if_that_looks_like_a_task_farm` and `combined::a_relayed_balance_does_not_panic_over_ranks_that_never_wait`, in `crates/cli`.

**Cost.** No work was added.
