# `waits` blames the region after the slow one (closed)

**Found by** a tester of the clients and answers (a model) that had not written the code. A rank was always slow in `dyn`, and all the waiting for it was charged to `phys`.

**Cause.** The account knew only delays of single steps, and otherwise took the region that the late rank came from.

**Fix.** It also has levels and stretches, and divides a wait among their regions by their excess in a step.

**Test.** `several::waiting_for_a_slow_rank_is_charged_to_the_regions_in_which_it_is_slow`.

**Cost.** Not measured. Each wait looks through its cause's levels and stretches.
