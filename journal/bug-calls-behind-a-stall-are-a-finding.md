# Calls behind a stall are a finding of their own (open)

**Found by** the judge, on seeds 130000000..130004999.

**It shows** as a small finding that a few ranks' calls took longer, in a job whose network did not change. In 130001117 and 130003223 they follow another rank's stall. In 130003014 and 130004333 polls end late, which the finding gives as one of two readings.
The calls did take that long, so the checker accepts each.

**Cause.** Calls are a stall's wake only if their steps match its own, or if they follow one single stall. Here they match only in part.

**No fix was built.** Slower networks [have been lost](bug-no-fault-beside-a-loss.md) to looser rules of this kind.

**Test.** The expected failure is `judged::calls_behind_a_stall_are_a_finding`.
