# Clocks, ends and channels that the build must notice

## Clocks when messages go one way

A message bounds two clocks from one side. The estimator moved a clock only as far as a bound forced it,
so on a one-way ring every clock that was ahead stayed ahead, and the whole error met at the rank that
closed the ring. Sweeps spread it too slowly.

Solving the bounds exactly (longest paths) was considered and not built. It mends the ring but not a chain
or a star, where a clock that is ahead breaks no bound at all. What places those is that a receive which
*waited* ends as its message arrives. So ranks are placed along awaited messages, with the lower envelope
for drift. The time in flight is unknown, so 2 us is tried first, and then less until a ring closes.

Of 64 unseen jobs (rings, chains, stars, trees and one-way tori of 3 to 200 ranks, offsets from 0.3 ms to a
day, drift to 40 ppm), 25 had a wrong total or origin before and 1 has now. It is a star whose centre
hardly ever waits for some of its senders.

The first test for "ahead without a violation" asked for four awaited messages over 1 ms in flight. That
missed noise-free jobs, which wait once, and would have moved a consumer that merely lags and has slow
receives. It now asks for one receive that waited longer than the others *without* a longer flight.

## A cut-off end without step marks

Found steps are whole by their nature, so a short rank just had fewer. Counting lacking messages cannot
tell a lost end from lost records. Their time can: partners post them after the rank's last event. One
such message may be a lost record, and sloppy programs leave a last send to each neighbour unreceived, so
neither counts. Of 40 unseen cuts, 16 were accepted as whole or trimmed wrongly before, and 1 is now: a
rank that stops in its last step, after posting its receives and before its sends.

## Finding uneven channels

One unmatched send made the leader list every channel, and when the tag is the step there is one for each
message. An invertible Bloom table finds the uneven ones in one pass, but must guess their number first.
Hash buckets that sum to zero need no guess: the first survey fills 4,096, and each further one splits
those that do not cancel, until under 2^18 sides are left to list. A whole trace pays nothing, and one
lost record in 250 million channels takes one more survey by that arithmetic.
