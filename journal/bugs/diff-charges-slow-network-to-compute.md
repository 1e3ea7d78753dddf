# `diff` charged a slow spell of the network to compute

**Found by** a tester of recent fixes (a model) that had not written the code.

**Showed as** 8 ms for compute that was 4 ms longer, in a job that polls and whose network was slower in its last steps. 0.5.0 was right.

**Cause.** The middle step [cleared the transfers](diff-names-wrong-cause.md), and any polling there made the rest count as oversleeping.

**Fix.** That step must show ranks oversleeping by that much more than in the other run.

**Test.** `diff::a_slow_spell_of_polled_transfers_is_not_taken_for_oversleeping`.

**Cost.** None.
