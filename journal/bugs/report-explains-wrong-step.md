# A report explained the wrong step

**Found by** a tester of the operator's tools and the clients (a model) that had not written the code.

**Showed as** "Step 14 is healthy" as the worst stall, which lay in another group's step 60.

**Cause.** The report, and by reading an export's default chain, ignored the [group and step](stalls-in-wrong-steps.md) that `stalls` gives.

**Fix.** Both ask the question that `Stall::why` gives.

**Test.** `report_groups::the_worst_stall_is_explained_in_its_own_groups_step`.

**Cost.** None.
