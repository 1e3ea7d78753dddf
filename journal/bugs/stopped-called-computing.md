# A rank that was stopped or asleep "computed too long"

**Found by** a case with a known answer, which a model wrote.

**How it showed.** The trace showed a rank stopped for 300 ms in a compute block. `why` and `diagnose` said that it
computed too long, with no `cause`.

**Cause.** The graph keeps only a block's length.

**Fix.** The blocks that an answer names are looked up in the chunks, so no format changes and old graphs need no
rebuild. A reason counts if it explains half of the excess, beyond what the blocks like it in that chunk spend off the
processor. `kind` stays `compute`, since the same flags mend it.

**Left.** A finding of ranks that are evenly slower has no `cause`.

**Test.** `questions::a_rank_that_was_not_running_in_a_compute_block_is_not_said_to_have_computed`.

**Cost.** One chunk is read for each origin, and up to five for each finding, so those answers now need a copy of these
chunks.

**A bug that it caused.** Those are three reads in a row, and each waited 150 ms for a paused holder, so seed 62 of the
seeded delays lost 2.01 s of the 2 allowed. The store now notes a holder that another overtook, and asks it last. The
seed loses 1.87 s.
