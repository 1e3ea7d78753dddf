# "Under 1% of it was lost", of a run that lost a sixth

**Partly open.**

**Found by** the project's own records.

**How it showed.** 80 of 256 ranks were 22% slower, within loads that spread from 6 to 12 ms. The first line denied any
loss.

**Cause.** Such ranks are an `imbalance`, which that line ignored. In a long run it could also go unlisted, since it is
priced in the first steps only but had to gain 1% of all.

**Fix.** With no fault, the first line gives what balancing would gain. An imbalance that is priced in some steps must
gain 1% of those.

**Not possible.** Naming those ranks, or putting them in `lost_ns`: a load of 9 ms that is 22% slower is the same trace
as one of 11 ms. The finding's gain includes them.

**Test.** `sizes::uneven_load_on_a_few_nodes_is_found_and_is_in_the_headline`.

**Expected failure.** `tests/known_issues/answers/many-slower-ranks.py`.
