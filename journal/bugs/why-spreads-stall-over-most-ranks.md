# `why` spread one rank's stall over most ranks

**Found by** a tester with programs of its own (a model) that had not written the code. All ranks were 20 ms slower in a region, and rank 3 lost 15 ms more there. `why` said that most ranks lost 35 ms alike.

**Cause.** A region's whole difference from the usual step got one kind, and the sentence had only the two largest causes.

**Fix.** A loss of another kind in that region is a cause of its own. A stall that has an eighth of the excess is named beside what all ranks lost.

**Test.** `several::a_stall_on_top_of_a_slowdown_is_named_and_not_spread_over_most_ranks`.

**Cost.** None.
