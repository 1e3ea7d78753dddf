# layout-refuses-one-job

**Found by** a tester (a model) that had not written the code.

**How it showed.** An ocean and an ice model that reach MPI through one routine were one component, "with the same numbers of ranks". GROMACS with one PME rank was not "one job" beside its recording with two.

**Cause.** Components were told apart, and paired, by the names of regions alone. The recorder names work after the next call, and one rank skips calls.

**Fix.** Ranks with the same regions are divided by their communicators, or without those by their messages. The rows of a grid have communicators too, so teams count as models only if each has a region of its own, or if their sizes differ, no region has messages both within and between them, and they are not just the nodes. All recordings must give as many. Components that no name pairs are paired in the order of their ranks, if another pair shows that it is one job. Both refusals now give the cure of marking regions.

**Cost.** Each recording with events has the windows that `advise` surveys read in detail, on one server: about 4 million events, or two windows.

**Tests.** `crates/cli/tests/cli/layout.rs`: `models_with_one_library_are_known_by_their_communicators`, `a_model_whose_work_has_another_name_on_one_rank_is_paired`, and the twin `the_rows_of_a_grid_are_one_model`.
