# A travelling load hid a far slower rank in a short job

**Found by** a tester of the answers (a model) that had not written the code, when it checked a fix of [travelling-load-is-always-slow](travelling-load-is-always-slow.md), which caused it. No release up to 0.3.0 has it.

**How it showed.** In 23 steps under a wave of 18%, a rank that is 45% slower was not named in 6 of 8 jobs.

**Cause.** The loads' whole drift counted as their error, even where the wave had gone right round.

**Fix.** That is undone. A cap on the drift was not tried.

**Test.** `moving::a_travelling_load_hides_no_far_slower_rank_in_a_short_job` in `blame`.

**Cost.** More ranks under a crest are called slow again. In the tester's 200 short jobs, the rule had cut false findings from 63 to 31, and raised misses from 6 to 16 of 100.
