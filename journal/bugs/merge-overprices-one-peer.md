# `--merge` overprices several messages to one peer (open)

**Found by** the judge: `ripplecast-judge changes BINARY 146000032..146000032` has a merge that gains 4%. It is said to lose 42%, in a range of 27 to 60%.

**Cause.** The two ends of a message disagreed on where its bytes went. A receiver added them to its first receive from that peer. The sender's wait added them to its last message,
so it waited for 3.6 MB from the post of the peer's last receive, which came after those bytes had arrived.

**Expected failure.** `tests/known_issues/explanations/merge-overprices-one-peer.py`.

**Proposed.** [A patch](../paths/merge-and-place-prices.patch), which passes clippy and has never been run, adds the bytes to the first large message at both ends.
