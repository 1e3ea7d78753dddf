# Short waits for a file and messages took the price off every finding

**Found by** a tester of recent fixes (a model) that had not written the code. It came of [the range for such waits](diagnose-prices-one-reading-of-a-file-wait.md), and was never released.

**Showed as** "0 ns to 220.0 ms" for a slow rank among 64 that costs 200 ms in either reading, beside waits of 80 us.

**Cause.** Every finding's range moved out by the sum of those waits over all ranks.

**Fix.** That is undone for all findings but communication and file calls.

**Test.** `combined::short_waits_for_a_file_and_messages_on_many_ranks_leave_a_slow_rank_its_price` in `crates/cli`. The cost was not measured.
