# A cut ensemble lost the members that count from higher steps

**Found by** a tester of recent fixes (a model) that had not written the code.

**It showed** when members marked steps from 0 and from 1000. The second kept no step, and its stall was no fault.

**Cause.** [The rule for ensembles](cut-ensemble.md), which was never released so, ended them all with one number. And in a table, ranks that a cut by number left with no event were not asked whether they end with the rest.

**Fix.** Members are alike only if they begin with the same step, and a cut by number must leave every rank a step.

**Test.** `killed::members_that_count_from_other_steps_keep_theirs` in `crates/graph`.

**Cost.** Such members are not compared, as in the whole job. No time was measured.
