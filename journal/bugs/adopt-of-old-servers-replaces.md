# Adopting servers of 0.5.0 still replaced chunks

**Found by** a tester of the fixes (a model) that had not written the code.

**Showed as** all 40 of the kept side's chunks reading as the other side's, once the adopted servers were upgraded.

**Cause.** [The fix of `adopt`](adopt-replaces-chunks.md) has the adopted server note its adoption, which 0.5.0 does not.

**Fix.** `adopt` refuses such a server, and says to upgrade it first.

**Test.** `adoption::a_server_that_would_keep_its_votes_is_not_adopted`. The tests have no build of 0.5.0, so it covers the rule alone.

**Cost.** That order of steps.
