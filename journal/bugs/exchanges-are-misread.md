# Exchanges are misread (open)

**Found by** a tester (a model) that had not written the code.

**Seen.** `--overlap` gained 2 ms for a true 1,180 on a recorded halo of two `MPI_Sendrecv` or four `MPI_Wait`. `--merge` joined the two halves of MITgcm's halo,
did nothing after `MPI_Request_free`, and claimed a deadlock where a wait also ended a file request. `advise` took eight halos for one.

**Cause.** An exchange ended at any wait, and at any compute outside the selected regions, such as the recorder's 300 ns of `before halo`. Only a wait ended one with requests.
`advise` had a rule of its own, by lengths.

**Fix.** [One definition](../exchanges.md) counts the open requests. The build says which requests nobody waits for, what a wait beside a file completes, and which `before` blocks lie within an exchange.

**Cost.** See that page. Runs of 0.7.0 whose timelines change keep only their summaries.

**Work between two peers.** That fix took blocking calls of one function with different peers for one exchange even with work between them, and promised 764 ms for 787, which 0.7.0 had right.
Only lengths tell that from a halo. The build now also marks a block as work if the shortest so far before that call and peer took 100 µs, and a 32nd of the block before the row.
Only `--overlap` goes by that mark: one rank's interruption would put a merge's groups out of step for good. The cost is a hash lookup for each recorded post.
The test is `exchanges::recorded_work_between_swaps_with_two_peers_parts_them_for_an_overlap`.

**Open.** In a recording without marked regions, two swaps with one peer are two exchanges, as in 0.7.0, though in a periodic dimension of two ranks they are one halo.
Pairing them by their tags [broke commoner jobs](exchange-fixes-broke-answers.md). `tests/known_issues/explanations/exchanges-are-misread.py` shows it.
An overlap still promises too much where a rank posts many receives and works between their waits.
`--merge` and `advise` still count swaps with different peers and work between them as one exchange.

**Tests.** `exchanges::any_halo_in_a_table_is_one_exchange`, `any_recorded_halo_is_one_exchange` and `a_wait_that_ends_a_file_request_too_belongs_to_its_exchange` in `crates/cli`.
