# Exchanges are misread (open)

**Found by** a tester (a model) that had not written the code.

**Seen.** `--overlap` gained 2 ms for a true 1,180 on a recorded halo of two `MPI_Sendrecv` or four `MPI_Wait`. `--merge` joined the two halves of MITgcm's halo,
did nothing after `MPI_Request_free`, and claimed a deadlock where a wait also ended a file request. `advise` took eight halos for one.

**Cause.** An exchange ended at any wait, and at any compute outside the selected regions, such as the recorder's 300 ns of `before halo`. Only a wait ended one with requests.
`advise` had a rule of its own, by lengths.

**Fix.** [One definition](../exchanges.md) counts the open requests. The build says which requests nobody waits for, what a wait beside a file completes, and which `before` blocks lie within an exchange.

**Cost.** See that page. Runs of 0.7.0 whose timelines change keep only their summaries.

**Open.** In a recording without marked regions, blocking calls of one function with different peers are one exchange even if work lies between them. Only lengths tell that from a halo.
0.7.0 read that job rightly, and the far commoner halo wrongly. `tests/known_issues/explanations/exchanges-are-misread.py` shows 764 ms for 787.

**Tests.** `exchanges::any_halo_in_a_table_is_one_exchange`, `any_recorded_halo_is_one_exchange` and `a_wait_that_ends_a_file_request_too_belongs_to_its_exchange` in `crates/cli`.
