# `waits` lost a travelling delay every 31 million events

**Found by** a tester of the answers (a model) that had not written the code.

**How it showed.** In a ring of 79 million events with one stall, 34% of the waiting was charged to the stalled rank,
and none of that in later steps.

**Cause.** Without cuts the account began afresh every 31 million events. Over 250 million, only some pieces were
followed.

**Fix.** It is kept from the last cut before the steps that are asked about, at any size.

**Test.** `sums::a_delay_is_followed_to_its_root_from_any_later_steps_of_a_run_without_cuts`, which failed with the old
limit forced down to 2,000 events.

**Cost.** One server replays a run without cuts from its start, as for `diagnose`. It is in
[large-runs-are-sampled.md](large-runs-are-sampled.md).
