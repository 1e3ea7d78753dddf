# A transfer that work hid had no range

**Found by** a model that acted as a user, and had not written the code.

**Showed as** 282 ms, in a range of no width, for kernels ten times as fast. The truth was 522 ms, since 10 ms of work had hidden a halo of 8.

**Cause.** No call waited for the halo, so its edges had the default bandwidth, at both ends of the range too.

**Closed for large messages, as two truths with one input.** Any transfer of up to 10 ms gives the same rows. The ends now give such an edge the least and the greatest cost that the trace allows: 242 to 599 ms. A change that uncovers nothing keeps its narrow range.
See [Open costs](../open-costs.md).

**Limits.** A doubt of under 20 us a transfer is left out, and no unseen link is taken to be slower than 10 ns a byte.

**Closed for latency in the same way.** If 300 us of work hide 8 bytes, and no other call crosses nodes, a tenth of that work takes 3 ms in all, or 20 ms with a latency of 200 us.
Where the fit does not tell L between nodes, the high end now gives a hidden transfer the greater of two costs: all of the quickest flight as time for bytes, or all of it as latency. No unseen latency is taken to be over 1 ms, nor over 20 us within a node.

**Tests.** `twins::quicker_work_may_uncover_a_transfer_of_any_length_that_it_hid` and `remedies::` in `crates/sim`.
For latency: `twins::quicker_work_may_uncover_a_latency_that_no_call_shows`.
