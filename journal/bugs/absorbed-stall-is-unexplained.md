# A stall that slack absorbed was an unexplained loss

**Found by** a tester (a model). An output server stalls for 80 ms, one step is 43 ms longer and the next as much shorter. `diagnose` said that the run "lost time", beside a `lost_ns` of 0.

**Cause.** That sentence went by the long steps alone.

**Fixed.** Long steps count only for what is left of them in a replay without the table's entries, less what the next steps make up for. That time is then stated, as a [doubt](../denials.md).

**Test.** `doubts::a_stall_that_slack_absorbs_is_no_unexplained_loss`.
