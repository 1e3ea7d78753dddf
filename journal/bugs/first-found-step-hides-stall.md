# A stall in the first found step was missed

**Found by** a tester of the answers (a model) that had not written the code, when it checked a fix of [judge-wrong-rank](judge-wrong-rank.md), which caused it. No release up to 0.3.0 has it.

**How it showed.** A trace without marks has pieces of 50, 2 and 2 ms. One rank stalls for 40 ms in the second piece of the first step. `stalls` found none.

**Cause.** An excess there was excused if the longest piece had not grown, as if the rank's step had begun earlier.

**Failed attempt.** Asking that further pieces of the usual length make up the excess no longer excused seed 9001429, the rule's only known use.

**Fix.** The rule is undone.

**Test.** `books::a_stall_in_a_short_piece_of_the_first_found_step_is_named` in `blame`.

**Cost.** That seed names wrong ranks again, and is an expected failure.
