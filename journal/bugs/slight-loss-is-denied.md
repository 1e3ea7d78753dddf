# A loss of 1% to 2% was said to be under 1%

**Found by** a second reader (a model), beside [cut-ensemble](cut-ensemble.md).

**It showed** where two of ten ranks are 1.9% slower throughout. `diagnose` said that "under 1% of it was lost to ranks that were slower than their peers".
With 1% of scatter, a run in which they are as quick as the others is 1.6% shorter.

**Cause.** The loss table books a rank from 2% above its peers, and the sentence promised 1%.

**Fixed** in two parts, since either alone leaves cases out.

- The slowest ranks get both readings, as the doubt `rank`, if they lie clear of their like and by over 1%. That had been done only among a few peers.
- Where loads rise evenly from rank to rank, none lies clear. So the denial now always states its bar: "lost to ranks that were over 4% slower than their peers".

**Tests.** `denials::ranks_that_are_between_one_and_two_percent_slower_get_both_readings` and `denials::a_denial_states_from_what_share_on_a_rank_counts_as_slower`.
