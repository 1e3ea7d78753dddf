# A loss in a second loop was denied

This is the part of time-outside-steps-is-misread that concerns `diagnose`.

**Found by** a tester (a model) that had not written the code. A job's first loop became its steps, and its second became shut-down. In that, four ranks of six took 50% longer, which was 14% of the run. `diagnose` said "No fault was found".

**Cause.** To the table, shut-down is one cell for each region, which counts from 25% above the median rank. Every doubt went by the steps. So most ranks, a slightly slow rank, and a change of pace were all unseen there.

**Fix.** `denial/outside.rs` judges regions with eight pieces or more outside the steps, if they take 1% of the run. Ranks are held to the quickest eighth, and the median rank's rounds to its quickest eight in a row.
The result is a doubt with both readings, since the rows are the same if those ranks have more to do.

**One long piece.** Most ranks that take 25% longer than the quickest eighth, in any pieces outside the steps, are a doubt too, if a replay without that gains 1%. A few such ranks already have a delay, or are a bottleneck.
Taking those too was tried: a rank that reads the input then made 4 of 60 of the judge's answers undecided. The doubt states the measured time, and has no flags.

**Cost.** The ranks' sums are in the table. An answer that would deny a loss reads one rank's start-up and shut-down, if it has such a loop.

**Tests.** `start_up::a_loss_in_a_loop_after_the_steps_is_not_denied` and `start_up::a_loss_of_most_ranks_in_one_long_piece_is_not_denied` in `crates/blame/tests`.
