# A small finding hid a large imbalance (fixed)

**Found by** a model that acted as a user. Batches of uneven length cost 19% of a run, and a stall 3%. Only the stall was listed.

**Cause.** Scatter is priced by `--balance`, which would spread a stall too. So it was priced only in a run with nothing else to mend.

**Fixed.** It is always priced, in the steps that brief faults leave, and listed if it gains 1% beyond the lasting ones. That job now has 2,372 ms for 2,349, beside its stall.
See [one set of cells](../findings-of-one-set-of-cells.md).

**Test.** `findings::faults_do_not_hide_scatter_or_add_to_its_gain`.
