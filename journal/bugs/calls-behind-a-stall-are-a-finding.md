# Calls behind a stall were a finding of their own (fixed)

**Found by** the judge, on seeds 130000000..130004999.

**It showed** as a small finding that a few ranks' calls took longer, in a job whose network did not change. In 130001117 and 130003223 they follow another rank's stall. In 130003014 and 130004333 polls end late.

**Cause.** Time in calls was taken for the network's, unless a rule tied it to a stall's steps. Here the steps matched only in part, and looser rules [had lost slower networks](no-fault-beside-a-loss.md).

**Closed in the first way: it is fixed.** A loss in calls is a finding only where [flights](../flights.md) may have been slower. The rules are deleted.

**Tests.** `flights::longer_calls_without_slower_flights_are_no_finding` has these four seeds and seven fresh ones, and `judged::calls_without_slower_flights_are_no_origin` two more for `stalls` and `why`.
