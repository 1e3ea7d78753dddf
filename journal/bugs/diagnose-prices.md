# A finding's gain is not what its fault cost

**Closed as an estimate with a range.** It is not fixed: the single figure is as it was.

**Found by** the project's own records: 24 of 664 faults in random programs were over 10% off, and 22 of 336 in real traces over 25%, by up to 5.6 times.
Seed 50086, at 10.3%, came with [another fix](fault-on-a-slow-rank.md).

**How it shows.** Where faults overlap. In seed 30009, two ranks that are 25% slower cost 61 ms and are said to gain 118. Each gain is exactly
what its flags give back in a replay, which is not what removing the fault gives.

**Cause,** by seed:

- 30009, 40017, 40028 and 50086: a slow rank also stalls. Its mend scales the stalls down too, but the planted ones last as long on a quick rank. The trace does not show
  whether a stall is work, which a slow rank stretches, or a pause. And no flag scales a rank's compute but for a part of one piece.
- 40103: two faults of one rank overlap in two regions, and are divided by their steps instead.
- 40091: a farm's price is a formula, and not a replay.
- 40120: the slower network's steps and size are an estimate from all ranks' calls. Why it is a third too low there was not traced.

**Tried.** A slow rank's mend was given a `--delay` for each of its stalls that is a finding of its own, so that those kept their length. Of 565 stalls and slow ranks in the
fresh seeds 7200000..7200599, 24 were then mispriced instead of 26. Of 72 faults planted in three real traces, one was either way. It was not kept: it mends 2 of those seeds' 43 misses, makes a mend
add delays, and is wrong by as much wherever a stall is work that a slow rank does stretch.

Of those 43, 11 are in farms and 6 are a network's. Three slow ranks that gain about 30% too little are in jobs that poll, whose pauses a replay keeps. Most others overlap with another fault.
The real recordings of the first report were not at hand, so their prices, and that of a slow output server, have no test.

**Outcome.** Where the job would not go as its replay does, a finding has [a range](../ranges-of-gains.md). The manual promises that 98% hold, and on the last
2,000 fresh programs 371 of 376 did. Of the gains without one, 1,914 of 1,915 were within 10%. Every seed above, and 40507, passes in
`judged::costly_faults_are_found_and_priced_and_clean_jobs_have_none`, which no longer excuses any price.
