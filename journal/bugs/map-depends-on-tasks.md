# The estimated map of ranks depended on how a run was divided

**Found by** a tester of runs (a model) that had not written the code.

**How it showed.** Two runs with one digest gave a rank 169 and 503 ms of waiting in the same steps. The exact figure is
498.

**Cause.** The estimate took each rank's share of its node's waiting from the totals of whole tasks, so waiting in other
steps leaked in.

**Fix.** There is no estimate any more: the holders simulate the steps again. Shares from the asked steps alone would
have been the same everywhere, but still wrong within them. `exact` is accepted and changes nothing.

**Test.** `sums::a_map_of_ranks_has_each_ranks_waiting_in_its_own_steps_and_no_other`.

**Cost.** A map of ranks over more than 400 million events takes a simulation of them. The web pages always asked for
exact ones.
