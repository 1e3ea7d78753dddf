# A slow node was blamed for steps in which it kept up (partly fixed)

**Found by** a tester of the answers (a model) that had not written the code. A node was slow but for steps 301..359 of 700. It was slow "throughout", and `why --step 330` blamed it for 25 ms.

**Cause.** Only the lulls at either end of the run were taken out of a level's steps.

**Fix.** So are eight or more lulls in a row anywhere. `why` gives the stretch around its step as `slow_steps`. A shorter lull is still taken for scatter, and the rank is still named in it (`tests/known_issues/explanations/healthy-step-in-a-lull-blamed.short.py`). A first attempt left the step an `imbalance` of the same rank.

**Test.** `denials::a_slow_rank_is_not_blamed_for_a_spell_in_which_it_kept_up`.

**Cost.** Not measured. One more pass over the steps of each level that has lulls.
