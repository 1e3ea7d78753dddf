# `--merge` overprices several messages to one peer

**Found by** the judge: `ripplecast-judge changes BINARY 146000032..146000032` has a merge that gains 4%. It was said to lose 42%, in a range of 27 to 60%.

**Cause.** The two ends of a message disagreed on where its bytes went. A receiver added them to its first receive from that peer. The sender's wait added them to its last message,
so it waited for 3.6 MB from the post of the peer's last receive, which came after those bytes had arrived.

**Fix.** The bytes of large messages join the first large message at both ends. The prediction is now within 2.3% of the true change.
In programs 147000000..147000149, 27 of 28 merges hold before and after, but 12 are within 10% where 14 were. That is not traced.

**Test.** `changes::merged_messages_to_one_peer_move_from_its_first_receive` in `crates/cli`.
