# `diff` mispriced the causes of an expired trace

**Found by** a tester of the operator's tools and the clients (a model) that had not written the code.

**Showed as** causes of +40 ms for a change of +10, with the old slow node missing.

**Cause.** The other run was made as slow while it still had its own slow node, which hid the price. Work that no replay could add was priced at its whole length.

**Fix.** The other run first loses its own steady changes. Prices that were only measured give way where the sum passes the change of the step.

**Test.** `like_work::the_causes_of_an_expired_run_are_not_hidden_by_those_of_the_other`.

**Cost.** One more replay, against an expired trace. It was not measured.
