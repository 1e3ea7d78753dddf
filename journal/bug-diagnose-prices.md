# A finding's gain is not what its fault cost

**Open.**

**Found by** the project's own records: 24 of 664 faults in random programs were over 10% off, and 22 of 336 in real traces over 25%, by up to 5.6 times.
Seed 50086, at 10.3%, came with [another fix](bug-fault-on-a-slow-rank.md).

**How it shows.** Where faults overlap. In seed 30009, two ranks that are 25% slower cost 61 ms and are said to gain 118. Each gain is exactly
what its flags give back in a replay, which is not what removing the fault gives.

**Cause,** by seed:

- 30009, 40017, 40028 and 50086: a slow rank also stalls. Its mend scales the stalls down too, but the planted ones last as long on a quick rank. The trace does not show
  whether a stall is work, which a slow rank stretches, or a pause. And no flag scales a rank's compute but for a part of one piece.
- 40103: two faults of one rank overlap in two regions, and are divided by their steps instead.
- 40091: a farm's price is a formula, and not a replay.
- 40120: the slower network's steps and size are an estimate from all ranks' calls. Why it is a third too low there was not traced.

**Tried.** No change was made. The real recordings were not at hand, so their prices, and that of a slow output server, have no test.

**Expected failure.** `known_issues::diagnose_prices`, in `crates/blame`.
