# `--balance` took memory for ranks times steps times regions

**Found by** a tester of the runs (a model) that had not written the code.

**How it showed.** 16 ranks and 12,000 steps, each with a region of its own, took 1,262 MiB at `--memory 512MiB`.

**Cause.** Each balanced rank and step had its own copy of the effects on all of a tile's classes.

**Fix.** It has only its factor, which is applied when an effect is looked up, in the same order as before. The loads that a balance
measures are reserved with the run's models.

**Test.** `a_balance_of_many_regions_stays_within_memory` in `crates/cli`.

**Cost.** That run no longer raises the peak of 113 MiB. A look-up has one more branch, whose cost was not measured.
