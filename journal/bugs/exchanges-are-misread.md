# Exchanges are misread

**Found by** a tester (a model) that had not written the code.

**Seen.** `--overlap` gained 2 ms for a true 1,180 on a recorded halo of two `MPI_Sendrecv` or four `MPI_Wait`. `--merge` joined the two halves of MITgcm's halo,
did nothing after `MPI_Request_free`, and claimed a deadlock where a wait also ended a file request. `advise` took eight halos for one.

**Cause.** An exchange ended at any wait, and at any compute outside the selected regions, such as the recorder's 300 ns of `before halo`. Only a wait ended one with requests.
`advise` had a rule of its own, by lengths.

**Fix.** [One definition](../exchanges.md) counts the open requests. The build says which requests nobody waits for, what a wait beside a file completes, and which `before` blocks lie within an exchange.

**Cost.** See that page. Runs of 0.7.0 whose timelines change keep only their summaries.

**Work between two peers.** That fix took blocking calls of one function with different peers for one exchange even with work between them, and promised 764 ms for 787, which 0.7.0 had right.
Only lengths tell that from a halo. The build now also marks a block as work if the shortest so far before that call and peer took 100 µs, and a 32nd of the block before the row.
The cost is a hash lookup for each recorded post. The test is `exchanges::recorded_work_between_swaps_with_two_peers_parts_them_for_an_overlap`.

**Two swaps with one peer,** as in a periodic dimension of two ranks or a halo of several fields, were two exchanges. Pairing them by their tags [broke commoner jobs](exchange-fixes-broke-answers.md).
The build now marks the block between them as an instant if all such blocks since the last work take [under 10 µs](short-sweeps-become-one-exchange.md), and under a 32nd of that work.

At first only `--overlap` went by lengths, since one rank's interruption would put a merge's groups out of step for good. `--merge` now does too, [unless that happens](../exchanges.md#readings), and so does `advise`.

**A consumer** that posts many receives and works between their waits had all of them put off to the last. If the exchange has sent nothing, each wait now comes before the next. The same calls may be a one-way halo that unpacks, so the low end of the range keeps that reading.

**A flush** of the recorder comes between a block and its call. That block went unmarked, so it parted one rank's exchange, and a merge of real LAMMPS "would deadlock". A flush is now passed over (`the_recorders_flush_does_not_part_an_exchange`).

**Left.** Without marked regions, work of under 100 µs between two peers is taken for packing, which 0.7.0 had right, and packing of over 10 µs in all before repeated peers for work. Only a marked region tells those apart.
The figure for a one-way halo that unpacks outside the selected region is a consumer's. The expected failures are `exchanges-are-misread.brief-work` and `.one-way`.

**Tests.** `exchanges::any_halo_in_a_table_is_one_exchange`, `any_recorded_halo_is_one_exchange`, `a_wait_that_ends_a_file_request_too_belongs_to_its_exchange`, `recorded_swaps_with_one_peer_and_no_work_between_are_one_exchange`,
`recorded_work_between_swaps_with_two_peers_parts_them_for_a_merge` and `a_consumer_may_post_all_its_receives_first` in `crates/cli`.
