# A stall took in the next step's fault

**Found by** a tester (a model) that had not written the code, when it checked the first fix of [unlinked-stall-is-small-delays](unlinked-stall-is-small-delays.md), which caused it. No release has it.

**It showed** when a slow write of about the same length followed a stall. The write had no finding, and with several such the stall of 300 ms was priced at 1,699.

**Cause.** Ranks that had already waited for the stall in linked calls counted as not yet reached.

**Fix.** A stall is not followed into a step that is long itself. One that only spreads makes no later step long.

**Test.** `unlinked::a_fault_in_the_step_after_a_stall_is_not_taken_out_with_it` in `blame`.

**Cost.** None beyond that of the other fix.
